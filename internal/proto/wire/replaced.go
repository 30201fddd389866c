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

// TypeSalvaged passes on, either way between an edge and a replica, the statements that groups have later histories.
// Its body is what salvaged.Book encodes. A replica sends it before the [TypeBook] with which it answers a link's first ping.
const TypeSalvaged Type = 161

// AppendSalvaged appends that frame.
func AppendSalvaged(b, statements []byte) []byte {
	return End(append(Begin(b, TypeSalvaged), statements...), len(b))
}
