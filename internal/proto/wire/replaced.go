package wire

// TypeReplaced shows a cluster the statement that it has been replaced. A client sends it to an edge, and
// an edge to the replicas. Whoever gets it closes the connection.
//
//	| a certificate of the successor, in DER |
const TypeReplaced Type = 38

// AppendReplaced appends that frame.
func AppendReplaced(b, statement []byte) []byte {
	return End(append(Begin(b, TypeReplaced), statement...), len(b))
}
