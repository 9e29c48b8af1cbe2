package account

import (
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

// ListGroups returns the groups in which each requested user has a leaf.
func ListGroups(reader shard.Reader, request *servicepb.UserList) (*servicepb.ListGroupsResponse, error) {
	response := &servicepb.ListGroupsResponse{GroupIds: make([][]byte, len(request.Users))}
	for index, user := range request.Users {
		if err := CheckUser(user); err != nil {
			return nil, err
		}
		scanRows(reader, tableMembership.buildUserKey(user, nil), nil, func(row *accountpb.MembershipRow) bool {
			if isMember(row.Membership) {
				response.GroupIds[index] = append(response.GroupIds[index], row.Membership.GroupId...)
			}
			return true
		})
	}
	return response, nil
}
