package wire

// TypeBook tells an edge where the replicas that have moved are. Its body is what config.Book encodes.
const TypeBook Type = 100
