package wire

// TypeShrunk has another frame as its body, compressed as one S2 block: see package shrink.
// A replica may answer a Tail with it, on a link that speaks format 6.
const TypeShrunk Type = 82
