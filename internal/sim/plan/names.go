package plan

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// FormatUserName returns a name that is unique to the workload and seed.
func (p *Plan) FormatUserName(user int) string {
	return fmt.Sprintf("user%d@%s-%d", user, p.Workload.Name, p.Workload.Seed)
}

// FormatDeviceName returns the name of the device at index.
func FormatDeviceName(index int) string { return fmt.Sprintf("device%d", index) }

// BuildGroupID returns an ID that is unique to the workload and seed, and ends with group.
func (p *Plan) BuildGroupID(group int) (id [korvelv1.GroupIDBytes]byte) {
	binary.BigEndian.PutUint64(id[:], xxhash.Sum64(fmt.Append(nil, p.Workload.Name, p.Workload.Seed, group)))
	binary.BigEndian.PutUint64(id[8:], uint64(group))
	return id
}
