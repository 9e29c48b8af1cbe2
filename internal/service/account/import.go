package account

import (
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Import is an account that was built offline.
type Import struct {
	Time   time.Time
	SignIn *servicepb.VerifiedSignIn
	// Devices holds the members of InnerGroup. The first has signed GroupInfo and made Uploads.
	Devices    []*korvelv1.Device
	InnerGroup *mls.PublicGroup
	GroupInfo  []byte
	Credential *korvelv1.CredentialRequest
	Uploads    []*korvelv1.UploadKeyPackagesRequest
	// LeafGenerationCount is the number of generations that the first device has used for leaves (I7).
	LeafGenerationCount uint32
	Memberships         []*korvelv1.Membership
}

// ImportAccount writes a new account to a store that no replica uses yet. It appends nothing to the ledger.
func (a *Admitter) ImportAccount(store shard.Store, source *Import) error {
	caller := &servicepb.Caller{User: source.SignIn.Binding.Name, DeviceKey: source.Devices[0].Key}
	caller.ClientVersion = source.Devices[0].ClientVersion
	snapshot := ReadInnerSnapshot(store, caller)
	creation, err := snapshot.buildTransition(source.InnerGroup, source.GroupInfo, source.GroupInfo)
	if err != nil {
		return err
	}
	if len(source.Devices) > 1 { // As after links, the credential has the escrow key.
		for _, device := range source.Devices {
			snapshot.devices[string(device.Key)] = &accountpb.DeviceRow{EscrowKey: source.Credential.EscrowKey}
		}
	}
	if err := a.issueCredential(snapshot, creation, source.Credential); err != nil {
		return err
	}
	t := &transaction{store: store, unixMs: source.Time.UnixMilli(), caller: caller, editors: map[string]*editor{}}
	t.indexAccounts()
	e := t.editAccount(caller.User)
	creation.LeafKeys = creation.LeafKeys[:1] // The other devices are activated below (I1).
	enrolment := &accountpb.Enrol{
		DeviceName: source.Devices[0].Name, Creation: creation, Organization: source.SignIn.Organization,
	}
	if err := e.enrolDevice(enrolment); err != nil {
		return err
	}
	e.setBinding(source.SignIn.Binding)
	for _, device := range source.Devices[1:] {
		device.CreatedUnixMs = t.unixMs
		e.activateDevice(device, nil)
		e.recordEscrowKey(device.Key, creation.EscrowKey, nil)
		e.appendAuditEntry(korvelv1.AuditEntry_LINKED, device.Key)
	}
	e.takeGenerations(operationLeafNode, source.LeafGenerationCount)
	for _, request := range source.Uploads {
		upload, err := a.AdmitUpload(caller.User, request, source.Time)
		if err != nil {
			return err
		}
		if err := e.uploadKeyPackages(upload); err != nil {
			return err
		}
	}
	for _, membership := range source.Memberships {
		e.replaceMembership(nil, membership, &accountpb.Intent{Join: &servicepb.PrepareJoin{CreatorTag: membership.CreatorTag}})
	}
	t.saveRows()
	return nil
}
