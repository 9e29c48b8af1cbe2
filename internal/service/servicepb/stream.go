package servicepb

import "korvel.example/korvel/internal/cluster/traffic"

// MaxPushedRecordBytes is the size above which a record is announced to devices instead of pushed.
const MaxPushedRecordBytes = 2 << 20

// The methods that gateways use for push.
var (
	// Served by package push for both kinds of shard. MethodReadStream has no stub: both sides encode it themselves.
	OpenStream   = NewStub[OpenStreamRequest, OpenStreamResponse](MethodOpenStream)
	FollowTopics = NewStub[FollowRequest, FollowResponse](MethodFollowTopics)

	// ListGroups is served by account shards, and ReadRecords by group shards.
	ListGroups  = NewStub[UserList, ListGroupsResponse](MethodListGroups)
	ReadRecords = NewStub[ReadRecordsRequest, ReadRecordsResponse](MethodReadRecords).WithClass(traffic.Bulk)
)
