package wire

// AuditPrefix begins the topics that only the cluster writes. They are no part of any shorter prefix.
const AuditPrefix = "$audit/"

// AuditTopic has a record of each change that an operator makes.
const AuditTopic = AuditPrefix + "changes"

// IsAudit reports whether a topic or a prefix lies under AuditPrefix.
func IsAudit[T ~string | ~[]byte](topic T) bool {
	return len(topic) >= len(AuditPrefix) && string(topic[:len(AuditPrefix)]) == AuditPrefix
}
