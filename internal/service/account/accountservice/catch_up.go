package accountservice

import (
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (c deviceCall) announceCatchUpKey(request *korvelv1.AnnounceCatchUpKeyRequest) (*korvelv1.Response, error) {
	key, err := account.AdmitCatchUpKey(c.caller.DeviceKey, request)
	if err != nil {
		return nil, err
	}
	return c.appendRecord(&accountpb.Command{Body: &accountpb.Command_AnnounceCatchUpKey{AnnounceCatchUpKey: key}})
}

func (c deviceCall) getMissedSecrets(request *korvelv1.GetMissedSecretsRequest) (*korvelv1.Response, error) {
	if err := c.replica.ReadBarrier(c.ctx); err != nil {
		return nil, err
	}
	return readThrough(c.viewLargeRows, func(reader shard.Reader) (*korvelv1.Response, error) {
		if _, err := account.AuthorizeCaller(reader, c.caller); err != nil {
			return nil, err
		}
		page, err := account.ReadMissedSecrets(reader, c.caller.User, c.caller.DeviceKey, request, maxSyncBytes)
		if err != nil {
			return nil, err
		}
		return &korvelv1.Response{Body: &korvelv1.Response_MissedSecrets{MissedSecrets: page}}, nil
	})
}
