// Package rule is the table of what each cluster format changed. Code that must act as an older format did asks
// for a rule by name, as in format.Has(rule.DatedLosses), and never compares a wire.Format with a number.
//
// A released format is closed, because its logs must replay as they first did. To change what a logged command does or what
// a checkpoint holds, add a rule to the newest format's block, and a row to docs/reference/formats.md.
package rule

// A Rule is one change of behaviour. Its value is the format that introduced it, and every later format has it too.
type Rule uint8

// The rules of format 2.
const (
	// The log's commands.

	Barriers           Rule = 2 // a barrier is logged, and uses a commit number
	LateCommandChecks  Rule = 2 // a command does not run if something that bears on it has happened since its sender last heard of the log
	Deadlines          Rule = 2 // a write may have a deadline
	CheckedRevocations Rule = 2 // a revocation's date is checked when it is logged, and it keeps its commit number in place of its name

	// Topics and positions.

	ReleaseByTopic       Rule = 2 // records are released topic by topic, and a few unread ones are copied forward; before, any position held the whole log
	TopicDeletion        Rule = 2 // an operator can delete the topics of a prefix
	TopicQuotas          Rule = 2 // each topic counts against the credential that made it
	TopicNumbersInDigest Rule = 2 // the digest has a topic's number in place of its name
	PositionQuotas       Rule = 2 // each credential has its own limit on positions
	PositionOrigins      Rule = 2 // a position keeps when it was made, its waiver of losses, and whether it is a gateway's

	// Checkpoints.

	CheckpointSections Rule = 2 // named sections follow the fixed parts
)

// The rules of format 3.
const (
	// The log's commands.

	SkippedNumbers Rule = 3 // an entry may skip commit numbers, as after a cold start
	ClockLead      Rule = 3 // the clock in an entry's header never steps, and a command gives its lead over the date
	WriterSamples  Rule = 3 // the state samples whose commands fill the log

	// Topics and positions.

	GatewayHolds         Rule = 3 // records are held for a gateway that may follow them and has no position yet
	ConsumerShares       Rule = 3 // a name may be divided into shares
	GradualDeletion      Rule = 3 // topics are deleted a few with each entry, and their numbers are used again
	BoundedSweep         Rule = 3 // an entry sweeps a bounded number of topics
	FullDiskSweepsToHead Rule = 3 // on a full disk the sweep releases up to the latest entry, and not only up to the latest mark

	// MQTT.

	MQTTSessions Rule = 3 // the state has MQTT sessions, and a consumer's MQTT position needs a subscription
)

// The rules of format 4.
const (
	// Restores.

	HistoryBranches              Rule = 4 // a skip says where an earlier salvage branched off
	RestoreNotice                Rule = 4 // a command says that the log has started from a copy
	UnsureNumbers                Rule = 4 // the first entry after a cold start says how many of the last numbers were not known to be committed
	UnsureRegisterKeepsRecords   Rule = 4 // a restored group releases nothing while its list of gateways may be incomplete
	ReopenAfterRestore           Rule = 4 // an open that brings a lost history's number undoes nothing that was done since the restore
	UnnamedRevocations           Rule = 4 // a revocation without its name ends no hold
	ReplicaRevocationEndsTickets Rule = 4 // revoking a replica of the first group ends the ticket keys, until MixedTicketKeys

	// Topics and positions.

	DiscardsTruncate   Rule = 4 // a position that missed a discarded record is truncated, even if its prefix is wider than the discard's
	DatedHolds         Rule = 4 // a hold keeps when it began, and its gateway's first position starts no later
	ReopenKeepsWaiver  Rule = 4 // opening a position again does not move the place at which its waiver applies
	FencingAcrossNames Rule = 4 // a worker that loses a share also loses that share of its other names which permit the same reads
	Outbidding         Rule = 4 // a late open of a share can ask to be refused if any later worker has it

	// MQTT.

	MQTTSessionExpiry      Rule = 4 // a session may expire, and an edge can ask which have
	MQTTSessionPositions   Rule = 4 // a gateway's persistent session has positions of its own
	MQTTConnectionTracking Rule = 4 // a session remembers whether its connection has ended, and which connection it replaced
	MQTTRefusalMemory      Rule = 4 // a session remembers that a message was refused, and the other flags of a command
	MQTTSubscribersStay    Rule = 4 // a session with subscriptions is evicted last, and outlasts a salvage
	MQTTHolds240IDs        Rule = 4 // a session holds up to 240 packet ids

	// Checkpoints.

	CommitNumbersAsSteps Rule = 4 // each topic's commit numbers are written as differences
)

// The rules of format 5.
const (
	// The log's commands.

	Directory         Rule = 5 // the state has the directory of facts about the whole cluster
	AuditTrail        Rule = 5 // a command adds an audit record, and no client may write to the trail's topic
	Lineups           Rule = 5 // a group can pass to other replicas
	Splits            Rule = 5 // a group can split, and remembers the credentials that no split moves
	FleetCommands     Rule = 5 // one command stores a payload for many gateways, and edges log each hand-over
	Vouchers          Rule = 5 // a registration may ask for a voucher
	GrowingLimits     Rule = 5 // the tables' limits grow by a logged command, and only an eighth of the positions is reserved
	DatedWriters      Rule = 5 // the table of tags has every credential that stores a record, with the date of its last
	CountedClockJumps Rule = 5 // the log sums up the clock's jumps, and refuses a deadline that it cannot judge
	RecordExpiry      Rule = 5 // a barrier's answer has the clock by which expiries are judged
	MixedTicketKeys   Rule = 5 // edges mix their own secret into the ticket keys, and an edge can be removed without ending them

	// Restores.

	ExplicitRestores Rule = 5 // a salvage begins a history, and nothing is released until an operator finishes the restore
	ViewIDs          Rule = 5 // each view that gives out commit numbers has an id

	// Topics and positions.

	DatedLosses        Rule = 5 // each release and discard keeps when it happened, and a position the last that its reader accepted
	PositionFilters    Rule = 5 // a position may have an MQTT filter, and then counts only for the topics that match
	BriefAdvances      Rule = 5 // a gateway's advance may name its position by a hash
	MixedScopesRelease Rule = 5 // a topic is released once each gateway has some position over it, if they divide their prefix in up to 64 ways
	Kafka              Rule = 5 // the state has Kafka's consumer groups

	// MQTT.

	MQTTWills                    Rule = 5 // a CONNECT may bring a will and its edge's lease
	MQTTRetained                 Rule = 5 // the state keeps retained messages
	MQTTPositionListing          Rule = 5 // a command lists consumers' MQTT positions
	MQTTTags                     Rule = 5 // a session remembers its highest tags and its client's label
	MQTTConnectedStay            Rule = 5 // a connected session is evicted last, and only after its client has been asked to show itself
	MQTTPersistentOutlastSalvage Rule = 5 // every persistent session outlasts a salvage
	MQTTSessionsGrow             Rule = 5 // the limit on sessions grows with that on receipts
	MQTTHolds1024IDs             Rule = 5 // a session holds up to 1,024 packet ids

	// Checkpoints and storage.

	PackedTables  Rule = 5 // topics, positions and holds are written as differences from the one before
	BraidedTables Rule = 5 // the tables that grow with the fleet are written and loaded in parallel
	ShortFrames   Rule = 5 // a run of entries that hold only commits is stored in short frames
)

// The rules of format 6.
const (
	// The log's commands.

	BarredNonces          Rule = 6 // a nonce whose since is above the log is barred
	LeaseWaits            Rule = 6 // an answer says how long a registration has waited for a lease
	Bindings              Rule = 6 // the first group keeps which device has enrolled under each name
	FarDeadlines          Rule = 6 // a deadline over 7 days ahead is taken, unless the clock has jumped or the log has gone back in time
	NamingEdgeEndsTickets Rule = 6 // repeating by name an edge's revocation that lacked its name ends the ticket keys
	AwaitedRegister       Rule = 6 // a log that comes straight from format 2 or 3 keeps read records until it is told of the register

	// Topics and positions.

	GradualLedgerEntry        Rule = 6 // an entry enters only a few new topics in the ledger
	ListedDeletions           Rule = 6 // a deletion of a few topics remembers the last record of each
	UndatedAcceptanceIsVoid   Rule = 6 // an agreement to skip from before DatedLosses accepts no loss
	LossesOfOwnRecordsOnly    Rule = 6 // a position lacks no record that another group serves
	SplitKeepsExplainedTopics Rule = 6 // the topics that the fleet's size explained at a split do not count against either side
	AnyScopesRelease          Rule = 6 // MixedScopesRelease holds in however many ways the gateways divide their prefix
	KafkaLosses               Rule = 6 // a consumer group knows its readers, and records each loss that they pass over
	KafkaRewind               Rule = 6 // a commit of a lower offset lowers the position, or is refused
	KafkaStragglers           Rule = 6 // the answer to a commit lists the shares that hold the log only for the others' records

	// Fleet commands.

	FleetIDsBySender       Rule = 6 // each sender has ids of its own, and a cancellation can say which command it means
	FleetEarlyCancellation Rule = 6 // the cancellation of an unknown id binds a command that comes later
	FleetQuotas            Rule = 6 // each credential has a share of the table
	FleetSkips             Rule = 6 // a command that its client has skipped is not delivered, and edges log what HTTPS reads skip
	FleetListingNotes      Rule = 6 // a command in an HTTPS response is delivered once the gateway comes back with a number from that response
	FleetUsefulAnswers     Rule = 6 // an answer says whether the request stored or cancelled anything
	FleetReviewYields      Rule = 6 // the review of recipients stands still while a large command is being delivered

	// MQTT.

	MQTTPersistentStay        Rule = 6 // a gateway's persistent sessions are evicted only after 7 days, and credentials may have further sessions
	MQTTConnectedOutlastLimit Rule = 6 // the limit on receipts evicts no session that is connected
	MQTTPresentAfterSalvage   Rule = 6 // a gateway's persistent session stays present for one connection after a salvage
	MQTTExpiryFromRestore     Rule = 6 // a restored session's expiry counts from when the restore was finished
	MQTTShutOut               Rule = 6 // the time in which a full disk refuses consumers does not count against their sessions
	MQTTRevisedOutbox         Rule = 6 // a session stores which deliveries at QoS 2 have had their PUBREC
	MQTTWillsAlwaysStored     Rule = 6 // a will beyond the limits refuses its CONNECT, and an accepted one is stored despite them
	MQTTWillDelayCut          Rule = 6 // a will's delay is cut to its session's expiry
	MQTTDatedRetained         Rule = 6 // a retained message has its time, and stays as a marker once it is cleared
	MQTTRemadePositions       Rule = 6 // a restore can be given the position of a consumer's subscription, with its filter
	MQTTParentTopic           Rule = 6 // a gateway's position for a/# can change between the prefixes a and a/
	MQTTOpenKnowsDeletion     Rule = 6 // an open makes a session's position only if it knows of that name's last deletion
	MQTTRedeliveryGuardsStay  Rule = 6 // of the ended subscriptions' positions, one whose deletion could redeliver a command is deleted last
)

// The rules of format 7.
const (
	// Upgrades.

	StopFromFormat5 Rule = 7 // a log that comes straight from format 5 has stopped for that, and overlooks the clock's jump

	// The client table.

	OneOffWritesPass Rule = 7 // a registration with a few writes that nothing follows takes no other session's slot
	TablesInPlace    Rule = 7 // receipts and tags are kept in order of use only while their tables are nearly full
	TagsLagInDigest  Rule = 7 // an entry's changes to the tags reach the digest at the end of the next entry

	// Replication.

	Fences Rule = 7 // a primary fences silent replicas, and entries' headers excuse them from cold starts
	Turns  Rule = 7 // edges may send patient batches in turns, for which the primary waits
	Spares Rule = 7 // a primary rebuilds lost replicas on spares, whose certificates every node then knows

	// Fleet commands.

	FleetNamedSender Rule = 7 // a status or a cancellation may name the command's sender
	FleetExactLines  Rule = 7 // only the number of a line of an HTTPS response shows that its command arrived

	// Groups.

	SplitsOfAll Rule = 7 // a split may move all of its parent's gateways

	// Kafka.

	KafkaWholeClientHashes Rule = 7 // a consumer group keeps each reader's whole hash, and not a union of their bits

	// Revocations.

	OldCertificatesRevoked Rule = 7 // an operator's revocation also covers the name's certificates that have no precedents, whatever their dates

	// MQTT.

	MQTTRedeliveryGuardsKept Rule = 7 // an ended subscription's position is never deleted for room if that could redeliver a command, and a gateway may have 256

	// Topics and positions.

	SizeLimitSparesCommands Rule = 7 // the size limit leaves the records that a gateway has yet to read, until the primary finds that they do not fit

	// Storage.

	ShortSteps Rule = 7 // ShortFrames also holds for the other steps of readers, and a short frame may name the commands that it differs from

	// The archive.

	Archive Rule = 7 // the state lists volumes in a backup's store, and replicas need no copy of the proved ones' entries

	// Backups. These change what a backup stores, which release 0.6.0 must be able to read until the switch.

	BackupSecret     Rule = 7 // a group logs a secret, under which an encrypted backup keeps its revocations
	NumberedCatalogs Rule = 7 // a backup stores each catalog under a new name
	Volumes          Rule = 7 // a backup stores the log in blocks, and an index of its topics
)

// The rules of format 8.
const (
	// Upgrades.

	StopFromFormat6 Rule = 8 // a log that comes straight from format 6 has stopped for that, and overlooks the clock's jump

	// The size limit.

	LargestInterestsGoFirst Rule = 8 // when spared records do not fit, those of the prefixes and filters that hold the most are given up, and not all

	// Disks that fill.

	FitToDisk       Rule = 8 // the primary lowers a size limit that checkpoints leave no room for, and paces the sweep by the room that is left
	VisitsOutOfTurn Rule = 8 // the primary can have the sweep visit some topics at once

	// Histories. These are messages, which a node sends to any other that speaks the format.

	SalvagedGroups Rule = 8 // edges and replicas pass on the proof that a group has a later history
	SharedProofs   Rule = 8 // a replica tells its peers of any proof that their disks are old

	// Seams.

	SeamBeginsJump Rule = 8 // a seam may make part of a jump of the clock, since every primary would make just the rest

	// MQTT.

	MQTTIDsByHistory    Rule = 8 // how many packet ids a session skips at a restore depends on the new history
	MQTTSubscribersKept Rule = 8 // a CONNECT can ask to be refused rather than end a gateway's extra session that has subscriptions

	// The archive.

	ArchiveHoles  Rule = 8 // an operator can give up archived entries that the store has lost, and readers are told of just those records
	LockedVolumes Rule = 8 // the key in a volume's label is locked with a secret that edges give, and that no data folder has
	MoreDiscards  Rule = 8 // sixteen times as many discards are remembered, since an archive holds the floor back

	// Splits, and names with two roles.

	SplitDropsOnlyOthers Rule = 8 // a split prunes nothing of a gateway that stays by a list, or whose name is also a consumer's
	MQTTRolesApart       Rule = 8 // a gateway and a consumer of one name have separate MQTT sessions

	// Readers.

	MovedOnlyByAMove Rule = 8 // a consumer's position counts as moved only when it rises
	TopicAuthors     Rule = 8 // the ledger notes which gateway writes to a topic, so that other shares are not told of its losses

	// Kafka.

	KafkaFollowsParent Rule = 8 // a position in a split's child holds the records from before the split until its consumer group has passed them in the parent

	// The client table.

	UnfinishedSessions Rule = 8 // the table keeps the receipts and replies of just those sessions that their writers have not finished with
	WrongGuessOnce     Rule = 8 // after a wrong guess that a write is one-off, the credential's next session gets a slot
)
