package kafka

// A Code is one of the protocol's error codes, or 0 for success.
type Code = int16

// The codes that an edge gives, under the protocol's names.
const (
	OffsetOutOfRange                   Code = 1
	UnknownTopicOrPartition            Code = 3
	LeaderNotAvailable                 Code = 5
	NotLeaderOrFollower                Code = 6
	CoordinatorLoadInProgress          Code = 14
	CoordinatorNotAvailable            Code = 15
	NotCoordinator                     Code = 16
	IllegalGeneration                  Code = 22
	InconsistentGroupProtocol          Code = 23
	InvalidGroupID                     Code = 24
	UnknownMemberID                    Code = 25
	InvalidSessionTimeout              Code = 26
	RebalanceInProgress                Code = 27
	TopicAuthorizationFailed           Code = 29
	GroupAuthorizationFailed           Code = 30
	UnsupportedVersion                 Code = 35
	InvalidRequest                     Code = 42
	PolicyViolation                    Code = 44
	TransactionalIDAuthorizationFailed Code = 53
	FetchSessionIDNotFound             Code = 70
	GroupMaxSizeReached                Code = 81
)

// LossNotice is the protocol's CORRUPT_MESSAGE. It says that some records after a fetch's offset cannot be given.
// A client reports it, keeps its offset and asks again, whereas OffsetOutOfRange sends most clients to the end.
const LossNotice Code = 2
