package wire

// Kind is the first byte of a message. Its block says who may send it:
// 1-39 clients and replies to them, 40-79 and 120-159 nodes, 80-119 operators and replies to them, 160-169 relays and their clients, 170 any process.
type Kind uint8

// IsRead reports whether k belongs to plain reads and view streams.
func (k Kind) IsRead() bool { return 13 <= k && k <= 29 }

// IsClient reports whether k is in the block of clients.
func (k Kind) IsClient() bool { return k <= 39 }

// IsPeer reports whether k is in the block of nodes.
func (k Kind) IsPeer() bool { return 40 <= k && k <= 79 || 120 <= k && k <= 159 }

// IsReplication reports whether k is exchanged between the replicas of a range.
func (k Kind) IsReplication() bool {
	return 40 <= k && k <= 59 || 74 <= k && k <= 78 || 120 <= k && k <= 139
}

// IsRaft reports whether k carries the Raft messages of the controller's replicas.
func (k Kind) IsRaft() bool {
	return k == (*RaftEnvelope)(nil).Kind() || k == (*ExtendedRaftEnvelope)(nil).Kind()
}

// IsOperator reports whether k is in the block of operators.
func (k Kind) IsOperator() bool { return 80 <= k && k <= 119 }

// IsChannel reports whether k opens, closes or carries a message of a channel.
func (k Kind) IsChannel() bool { return 160 <= k && k <= 162 }

// The kind of each message. A released kind keeps its number and its fields.

func (*Hello) Kind() Kind                  { return 1 }
func (*RingUpdate) Kind() Kind             { return 2 }
func (*Refusal) Kind() Kind                { return 3 }
func (*Suspicion) Kind() Kind              { return 4 }
func (*Prepare) Kind() Kind                { return 5 }
func (*PrepareReply) Kind() Kind           { return 6 }
func (*Write) Kind() Kind                  { return 7 }
func (*WriteReply) Kind() Kind             { return 8 }
func (*Fence) Kind() Kind                  { return 9 }
func (*FenceReply) Kind() Kind             { return 10 }
func (*WindowRequest) Kind() Kind          { return 11 }
func (*ListOwnedReply) Kind() Kind         { return 12 }
func (*Read) Kind() Kind                   { return 13 }
func (*ReadReply) Kind() Kind              { return 14 }
func (*OpenStream) Kind() Kind             { return 15 }
func (*StreamRequest) Kind() Kind          { return 16 }
func (*CloseStream) Kind() Kind            { return 17 }
func (*FeedPull) Kind() Kind               { return 18 }
func (*FeedBatch) Kind() Kind              { return 19 }
func (*FeedValue) Kind() Kind              { return 20 }
func (*SetTick) Kind() Kind                { return 21 }
func (*ReadHeaders) Kind() Kind            { return 26 }
func (*ReadHeadersReply) Kind() Kind       { return 27 }
func (*LagReport) Kind() Kind              { return 29 }
func (*OpenWriterReply) Kind() Kind        { return 31 }
func (*OpenWriter) Kind() Kind             { return 32 }
func (*ListOwned) Kind() Kind              { return 33 }
func (*ExtendedListOwnedReply) Kind() Kind { return 34 }
func (*ForceAcquire) Kind() Kind           { return 35 }
func (*ForceAcquireReply) Kind() Kind      { return 36 }
func (*WindowGrant) Kind() Kind            { return 37 }
func (*WatchLimit) Kind() Kind             { return 38 }
func (*CloseWriter) Kind() Kind            { return 39 }
func (*PeerHello) Kind() Kind              { return 40 }
func (*Witness) Kind() Kind                { return 41 }
func (*WriterEpochs) Kind() Kind           { return 42 }
func (*Exchange) Kind() Kind               { return 43 }
func (*Pull) Kind() Kind                   { return 44 }
func (*Fetch) Kind() Kind                  { return 45 }
func (*CompareSlots) Kind() Kind           { return 46 }
func (*ComparePages) Kind() Kind           { return 47 }
func (*PullReply) Kind() Kind              { return 48 }
func (*FetchReply) Kind() Kind             { return 49 }
func (*CompareSlotsReply) Kind() Kind      { return 50 }
func (*ComparePagesReply) Kind() Kind      { return 51 }
func (*Transfer) Kind() Kind               { return 52 }
func (*TransferReply) Kind() Kind          { return 53 }
func (*ListTimers) Kind() Kind             { return 54 }
func (*ListTimersReply) Kind() Kind        { return 55 }
func (*Space) Kind() Kind                  { return 56 }
func (*BulkHello) Kind() Kind              { return 57 }
func (*StagedValue) Kind() Kind            { return 58 }
func (*BulkVote) Kind() Kind               { return 59 }
func (*Heartbeat) Kind() Kind              { return 60 }
func (*HeartbeatReply) Kind() Kind         { return 61 }
func (*Redirect) Kind() Kind               { return 62 }
func (*Inspect) Kind() Kind                { return 63 }
func (*InspectReply) Kind() Kind           { return 64 }
func (*ForwardedCommand) Kind() Kind       { return 65 }
func (*ForwardedReply) Kind() Kind         { return 66 }
func (*RaftEnvelope) Kind() Kind           { return 67 }
func (*Locate) Kind() Kind                 { return 68 }
func (*LocateReply) Kind() Kind            { return 69 }
func (*FenceBatch) Kind() Kind             { return 70 }
func (*FenceBatchReply) Kind() Kind        { return 71 }
func (*AssumedRuns) Kind() Kind            { return 74 }
func (*WriterFloor) Kind() Kind            { return 75 }
func (*CompareRecent) Kind() Kind          { return 76 }
func (*CompareRecentReply) Kind() Kind     { return 77 }
func (*ExpiryProposal) Kind() Kind         { return 78 }
func (*NodeUsage) Kind() Kind              { return 79 }
func (*Command) Kind() Kind                { return 80 }
func (*CommandReply) Kind() Kind           { return 81 }
func (*RenewLeases) Kind() Kind            { return 82 }
func (*RenewLeasesReply) Kind() Kind       { return 83 }
func (*InspectDisk) Kind() Kind            { return 90 }
func (*InspectDiskReply) Kind() Kind       { return 91 }
func (*ListCopy) Kind() Kind               { return 92 }
func (*ListCopyReply) Kind() Kind          { return 93 }
func (*ReadCopy) Kind() Kind               { return 94 }
func (*ReadCopyReply) Kind() Kind          { return 95 }
func (*InspectDigests) Kind() Kind         { return 100 }
func (*InspectDigestsReply) Kind() Kind    { return 101 }
func (*InspectRecords) Kind() Kind         { return 102 }
func (*InspectRecordsReply) Kind() Kind    { return 103 }
func (*Scrub) Kind() Kind                  { return 104 }
func (*ScrubReply) Kind() Kind             { return 105 }
func (*StartRepair) Kind() Kind            { return 106 }
func (*StartRepairReply) Kind() Kind       { return 107 }
func (*InspectWriters) Kind() Kind         { return 108 }
func (*InspectWritersReply) Kind() Kind    { return 109 }
func (*SnapshotCommand) Kind() Kind        { return 110 }
func (*ReadSnapshot) Kind() Kind           { return 111 }
func (*SnapshotReply) Kind() Kind          { return 112 }
func (*InspectActivity) Kind() Kind        { return 113 }
func (*InspectActivityReply) Kind() Kind   { return 114 }
func (*UnreadableKeys) Kind() Kind         { return 116 }
func (*UnreadableKeysReply) Kind() Kind    { return 117 }
func (*InspectHealth) Kind() Kind          { return 118 }
func (*InspectHealthReply) Kind() Kind     { return 119 }
func (*RelayRequest) Kind() Kind           { return 130 }
func (*RelayReply) Kind() Kind             { return 131 }
func (*TunnelFrame) Kind() Kind            { return 132 }
func (*ExtendedRaftEnvelope) Kind() Kind   { return 148 }
func (*DiskWaits) Kind() Kind              { return 149 }
func (*ForwardedRenewals) Kind() Kind      { return 150 }
func (*RenewalPoll) Kind() Kind            { return 151 }
func (*ForwardedWriterCommand) Kind() Kind { return 152 }
func (*ForwardedWriterReply) Kind() Kind   { return 153 }
func (*OpenFences) Kind() Kind             { return 154 }
func (*OpenFencesReply) Kind() Kind        { return 155 }
func (*OpenChannel) Kind() Kind            { return 160 }
func (*CloseChannel) Kind() Kind           { return 161 }
func (*Forwarded) Kind() Kind              { return 162 }
func (*RelayProbe) Kind() Kind             { return 163 }
func (*RelayStatus) Kind() Kind            { return 164 }
func (*Marker) Kind() Kind                 { return 170 }

// constructors holds, by kind, a function that returns an empty message.
var constructors = [256]func() Message{
	1:   newMessage[Hello],
	2:   newMessage[RingUpdate],
	3:   newMessage[Refusal],
	4:   newMessage[Suspicion],
	5:   newMessage[Prepare],
	6:   newMessage[PrepareReply],
	7:   newMessage[Write],
	8:   newMessage[WriteReply],
	9:   newMessage[Fence],
	10:  newMessage[FenceReply],
	11:  newMessage[WindowRequest],
	12:  newMessage[ListOwnedReply],
	13:  newMessage[Read],
	14:  newMessage[ReadReply],
	15:  newMessage[OpenStream],
	16:  newMessage[StreamRequest],
	17:  newMessage[CloseStream],
	18:  newMessage[FeedPull],
	19:  newMessage[FeedBatch],
	20:  newMessage[FeedValue],
	21:  newMessage[SetTick],
	26:  newMessage[ReadHeaders],
	27:  newMessage[ReadHeadersReply],
	29:  newMessage[LagReport],
	31:  newMessage[OpenWriterReply],
	32:  newMessage[OpenWriter],
	33:  newMessage[ListOwned],
	34:  newMessage[ExtendedListOwnedReply],
	35:  newMessage[ForceAcquire],
	36:  newMessage[ForceAcquireReply],
	37:  newMessage[WindowGrant],
	38:  newMessage[WatchLimit],
	39:  newMessage[CloseWriter],
	40:  newMessage[PeerHello],
	41:  newMessage[Witness],
	42:  newMessage[WriterEpochs],
	43:  newMessage[Exchange],
	44:  newMessage[Pull],
	45:  newMessage[Fetch],
	46:  newMessage[CompareSlots],
	47:  newMessage[ComparePages],
	48:  newMessage[PullReply],
	49:  newMessage[FetchReply],
	50:  newMessage[CompareSlotsReply],
	51:  newMessage[ComparePagesReply],
	52:  newMessage[Transfer],
	53:  newMessage[TransferReply],
	54:  newMessage[ListTimers],
	55:  newMessage[ListTimersReply],
	56:  newMessage[Space],
	57:  newMessage[BulkHello],
	58:  newMessage[StagedValue],
	59:  newMessage[BulkVote],
	60:  newMessage[Heartbeat],
	61:  newMessage[HeartbeatReply],
	62:  newMessage[Redirect],
	63:  newMessage[Inspect],
	64:  newMessage[InspectReply],
	65:  newMessage[ForwardedCommand],
	66:  newMessage[ForwardedReply],
	67:  newMessage[RaftEnvelope],
	68:  newMessage[Locate],
	69:  newMessage[LocateReply],
	70:  newMessage[FenceBatch],
	71:  newMessage[FenceBatchReply],
	74:  newMessage[AssumedRuns],
	75:  newMessage[WriterFloor],
	76:  newMessage[CompareRecent],
	77:  newMessage[CompareRecentReply],
	78:  newMessage[ExpiryProposal],
	79:  newMessage[NodeUsage],
	80:  newMessage[Command],
	81:  newMessage[CommandReply],
	82:  newMessage[RenewLeases],
	83:  newMessage[RenewLeasesReply],
	90:  newMessage[InspectDisk],
	91:  newMessage[InspectDiskReply],
	92:  newMessage[ListCopy],
	93:  newMessage[ListCopyReply],
	94:  newMessage[ReadCopy],
	95:  newMessage[ReadCopyReply],
	100: newMessage[InspectDigests],
	101: newMessage[InspectDigestsReply],
	102: newMessage[InspectRecords],
	103: newMessage[InspectRecordsReply],
	104: newMessage[Scrub],
	105: newMessage[ScrubReply],
	106: newMessage[StartRepair],
	107: newMessage[StartRepairReply],
	108: newMessage[InspectWriters],
	109: newMessage[InspectWritersReply],
	110: newMessage[SnapshotCommand],
	111: newMessage[ReadSnapshot],
	112: newMessage[SnapshotReply],
	113: newMessage[InspectActivity],
	114: newMessage[InspectActivityReply],
	116: newMessage[UnreadableKeys],
	117: newMessage[UnreadableKeysReply],
	118: newMessage[InspectHealth],
	119: newMessage[InspectHealthReply],
	130: newMessage[RelayRequest],
	131: newMessage[RelayReply],
	132: newMessage[TunnelFrame],
	148: newMessage[ExtendedRaftEnvelope],
	149: newMessage[DiskWaits],
	150: newMessage[ForwardedRenewals],
	151: newMessage[RenewalPoll],
	152: newMessage[ForwardedWriterCommand],
	153: newMessage[ForwardedWriterReply],
	154: newMessage[OpenFences],
	155: newMessage[OpenFencesReply],
	160: newMessage[OpenChannel],
	161: newMessage[CloseChannel],
	162: newMessage[Forwarded],
	163: newMessage[RelayProbe],
	164: newMessage[RelayStatus],
	170: newMessage[Marker],
}

func newMessage[T any, P interface {
	*T
	Message
}]() Message {
	return P(new(T))
}
