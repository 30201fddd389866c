package wire

// TypeUnfit has no body. It goes from an edge to a replica that knows format 4, before each ping, and
// says that batches have lately failed to pass between the two, although links could be made.
const TypeUnfit Type = 94
