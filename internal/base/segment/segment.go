// Package segment keeps TCP packets small enough for every path. Some mobile networks drop
// packets over 1,280 bytes without telling the sender, which stalls a connection for good.
package segment

// Narrow is the segment that fits such a packet, beside the headers of IPv6 and TCP.
const Narrow = 1280 - 40 - 20

// ethernet is the segment that fills an ordinary packet, beside the headers of IPv4 and TCP.
const ethernet = 1500 - 20 - 20
