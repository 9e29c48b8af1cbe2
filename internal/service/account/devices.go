package account

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	linkRequestLifetime = time.Hour
	linkWelcomeLifetime = 7 * 24 * time.Hour
)

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(element []byte) bool { return bytes.Equal(element, key) })
}

// excludeKey returns a copy of keys without key.
func excludeKey(keys [][]byte, key []byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(keys), func(element []byte) bool { return bytes.Equal(element, key) })
}

func checkAccountExists(account *accountpb.Account, user string) error {
	if account.GetHeadSequence() == 0 {
		return NewNoAccountError(user)
	}
	return nil
}

// NewNoAccountError is the refusal for an unknown user, and for one whom the caller may not see.
func NewNoAccountError(user string) error {
	return korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "user %q has no account", user)
}

func newDeactivatedError(user string) *korvelv1.Error {
	return korvelv1.Errorf(korvelv1.Error_ACCOUNT_DEACTIVATED, "the account of user %q is deactivated", user)
}

// GetDeviceState returns what a gateway needs to open a session for caller.
func GetDeviceState(reader shard.Reader, caller *servicepb.Caller) *servicepb.DeviceState {
	state, shardState := classifyWithoutSignIn(reader, caller), GetShardState(reader)
	state.Cursor = shardState.LeaseCursor
	if state.State == korvelv1.Device_REVOKED {
		state.Error.IsAcknowledged = isAcknowledged(GetAccount(reader, caller.User), caller.DeviceKey)
	}
	if state.State == korvelv1.Device_ACTIVE {
		state.RetentionClockMs = shardState.RetentionClockMs
	} else if state.Error == nil && caller.AccountSequence != 0 {
		state.Error = newLostDeviceError(shardState, caller)
	}
	if state.State == korvelv1.Device_ACTIVE && !caller.HandlesDeposits {
		state.HandlesDeposits = getDevice(reader, caller.User, caller.DeviceKey).GetDevice().GetHandlesDeposits()
	}
	return state
}

// classifyWithoutSignIn is classifyCaller for a caller that has only proved to hold its key. Anybody
// can name any user with a new key, so the result for such a key does not depend on the account.
func classifyWithoutSignIn(reader shard.Reader, caller *servicepb.Caller) *servicepb.DeviceState {
	state := classifyCaller(reader, GetAccount(reader, caller.User), caller)
	if state.State == korvelv1.Device_UNSPECIFIED {
		return &servicepb.DeviceState{}
	} else if state.State != korvelv1.Device_ACTIVE {
		state.RevocationCount = 0
	}
	return state
}

func classifyCaller(reader shard.Reader, account *accountpb.Account, caller *servicepb.Caller) *servicepb.DeviceState {
	state := &servicepb.DeviceState{State: korvelv1.Device_ACTIVE, RevocationCount: account.GetRevocationCount()}
	if containsKey(account.GetActiveKeys(), caller.DeviceKey) {
		state.Organization = GetOrganization(account)
		return state
	}
	state.State = getDevice(reader, caller.User, caller.DeviceKey).GetDevice().GetState()
	if account.GetDeactivated() {
		state.Error = newDeactivatedError(caller.User)
	} else if state.State == korvelv1.Device_REVOKED {
		state.Error = korvelv1.Errorf(korvelv1.Error_DEVICE_REVOKED, "device %x is revoked", caller.DeviceKey)
	}
	return state
}

// AuthorizeCaller returns the account if caller is one of its active devices or an administrator.
func AuthorizeCaller(reader shard.Reader, caller *servicepb.Caller) (*accountpb.Account, error) {
	account := GetAccount(reader, caller.User)
	return account, checkCaller(reader, account, caller)
}

func checkCaller(reader shard.Reader, account *accountpb.Account, caller *servicepb.Caller) error {
	if caller.Administrator != "" {
		if caller.Organization != "" && caller.Organization != GetOrganization(account) {
			return NewNoAccountError(caller.User)
		}
		return cmp.Or(checkAccountExists(account, caller.User), checkKnownOrganization(account, caller))
	}
	state := classifyCaller(reader, account, caller)
	if state.Error != nil {
		return state.Error
	}
	if state.State != korvelv1.Device_ACTIVE {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "device %x is not an active device of user %q",
			caller.DeviceKey, caller.User)
	}
	return nil
}

func (e *editor) checkCaller() error { return checkCaller(e.store, e.Account, e.caller) }

// checkSignInCount makes a token single use: every revocation and recovery raises the count in its
// nonce, and an enrolment or link changes the state of the key in its nonce.
func (e *editor) checkSignInCount(count uint64) error {
	return CheckSignInCount(count, e.RevocationCount)
}

// CheckSignInCount refuses a token whose nonce has count, unless that is the account's revocationCount.
func CheckSignInCount(count, revocationCount uint64) error {
	if count == revocationCount {
		return nil
	}
	err := korvelv1.Errorf(korvelv1.Error_STALE_SIGN_IN, "sign_in.revocation_count is %d, expected %d", count, revocationCount)
	err.RevocationCount = revocationCount
	return err
}

func (e *editor) enrolDevice(command *accountpb.Enrol) error {
	key := e.caller.DeviceKey
	state := classifyCaller(e.store, e.Account, e.caller)
	switch {
	case state.Error != nil:
		return state.Error
	case state.State == korvelv1.Device_ACTIVE && e.findReceipt(korvelv1.AccountRecord_INNER_CREATION, command.Creation.Body):
		return nil
	case state.State != korvelv1.Device_UNSPECIFIED:
		return korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS, "device %x is already %s", key, state.State)
	case e.HeadSequence > 0 && !command.Recover:
		return korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS,
			"user %q already has an account: link the device or recover the account", e.user)
	case e.CredentialEpoch == 0 && e.Organization != "" && e.Organization != command.Organization: // Its creation is lost.
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"the account %q belongs to another organization than %q", e.user, command.Organization)
	}
	count := addRevocations(e.RevocationCount, e.getMinRevocationCount(), len(e.ActiveKeys))
	err := cmp.Or(e.authorizeEnrolment(command.SignInRevocationCount), e.checkTransition(command.Creation, count, [][]byte{key}))
	if err != nil {
		return err
	}
	action := korvelv1.AuditEntry_ENROLLED
	if e.HeadSequence > 0 {
		action = korvelv1.AuditEntry_RECOVERED
	}
	if e.CredentialEpoch == 0 { // Also after a restore that lost the account's creation.
		e.Organization = command.Organization
	}
	if len(e.ActiveKeys) > 0 { // A recovery reports them as lost.
		e.holdRecovery()
		e.spendLinkTokens(len(e.ActiveKeys))
	}
	approverKey, isApproved := e.findRecoveryApprover()
	e.revokeAllDevices()
	device := &korvelv1.Device{
		Key: key, Name: command.DeviceName, CreatedUnixMs: e.unixMs, HandlesDeposits: e.caller.HandlesDeposits,
		ClientVersion: e.caller.ClientVersion,
	}
	if action == korvelv1.AuditEntry_RECOVERED && !isApproved && e.store.GetCommandVersion() >= shard.Version4 {
		device.UnapprovedRecoveryCount = new(e.RevocationCount)
	}
	e.activateDevice(device, approverKey)
	e.appendAuditEntry(action, key)
	e.applyTransition(korvelv1.AccountRecord_INNER_CREATION, command.Creation)
	return nil
}

func (e *editor) activateDevice(device *korvelv1.Device, approverKey []byte) {
	if e.store.GetCommandVersion() >= shard.Version4 {
		device.ApprovedBy, device.ApprovedUnixMs = approverKey, e.unixMs
	}
	device.State, device.KeyPackage = korvelv1.Device_ACTIVE, nil
	e.setRow(tableDevice, device.Key, &accountpb.DeviceRow{Device: device})
	e.ActiveKeys, e.LinkingKeys = append(e.ActiveKeys, device.Key), excludeKey(e.LinkingKeys, device.Key)
	e.ApprovedKeys, e.change.HasNewDevice = excludeKey(e.ApprovedKeys, device.Key), true
}

// FindEnrolment returns the sequence of the inner creation with groupInfo if caller is active, and otherwise zero.
func FindEnrolment(reader shard.Reader, caller *servicepb.Caller, groupInfo []byte) uint64 {
	value, found := reader.Get(buildReceiptKey(caller.User, korvelv1.AccountRecord_INNER_CREATION, groupInfo))
	if !found || !containsKey(GetAccount(reader, caller.User).GetActiveKeys(), caller.DeviceKey) {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

// IsLinkRequested reports whether caller's link request with keyPackage has been applied.
func IsLinkRequested(reader shard.Reader, caller *servicepb.Caller, keyPackage []byte) bool {
	device := getDevice(reader, caller.User, caller.DeviceKey).GetDevice()
	if device.GetState() == korvelv1.Device_ACTIVE {
		_, found := reader.Get(tableLink.buildUserKey(caller.User, caller.DeviceKey))
		return found
	}
	return device.GetState() == korvelv1.Device_LINKING && bytes.Equal(device.KeyPackage, keyPackage)
}

func (e *editor) requestLink(command *accountpb.RequestLink) error {
	key := e.caller.DeviceKey
	if err := checkAccountExists(e.Account, e.user); err != nil {
		return err
	}
	state := classifyCaller(e.store, e.Account, e.caller)
	switch {
	case state.Error != nil:
		return state.Error
	case IsLinkRequested(e.store, e.caller, command.KeyPackage):
		return nil
	case state.State != korvelv1.Device_UNSPECIFIED:
		return korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS, "device %x is already %s", key, state.State)
	case len(e.ActiveKeys)+len(e.LinkingKeys) >= korvelv1.MaxDevices && (len(e.LinkingKeys) == 0 || !command.ReplacesOldest):
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE,
			"user %q has reached the limit of %d active and linking devices", e.user, korvelv1.MaxDevices)
	}
	err := cmp.Or(e.checkLinkQuota(len(e.ActiveKeys)+len(e.LinkingKeys)), e.checkSignInCount(command.SignInRevocationCount))
	if err != nil {
		return err
	}
	if len(e.ActiveKeys)+len(e.LinkingKeys) >= korvelv1.MaxDevices {
		e.cancelLinkRequest(e.LinkingKeys[0])
		e.spendLinkTokens(1) // Each request adds to the ledger and the audit log.
	}
	e.setRow(tableDevice, key, &accountpb.DeviceRow{Device: &korvelv1.Device{
		Key: key, Name: command.DeviceName, State: korvelv1.Device_LINKING, CreatedUnixMs: e.unixMs, KeyPackage: command.KeyPackage,
		HandlesDeposits: e.caller.HandlesDeposits,
		ClientVersion:   e.caller.ClientVersion,
	}, AcceptsEscrowKey: command.AcceptsEscrowKey, PendingSignIn: e.unboundSignIn})
	e.LinkingKeys, e.isModified = append(e.LinkingKeys, key), true
	e.scheduleExpiry(e.unixMs+linkRequestLifetime.Milliseconds(), &accountpb.Expiry{LinkingKey: key})
	e.appendAuditEntry(korvelv1.AuditEntry_LINK_REQUESTED, key)
	return nil
}

// prepareLink lets a group that evicts the user before the link's inner commit include the device in its deposits (P7).
// After that commit, the reply waits for the ledger, as that of the commit does (P9).
func (e *editor) prepareLink(key []byte) error {
	err := e.checkCaller()
	e.result.NeedsLedger = err == nil && !containsKey(e.LinkingKeys, key)
	if err == nil && containsKey(e.LinkingKeys, key) && !containsKey(e.ApprovedKeys, key) {
		e.ApprovedKeys, e.isModified = append(e.ApprovedKeys, key), true
	}
	return err
}

func (e *editor) cancelLinkRequest(key []byte) {
	if containsKey(e.LinkingKeys, key) {
		e.deleteRow(tableDevice, key)
		e.LinkingKeys, e.ApprovedKeys, e.isModified = excludeKey(e.LinkingKeys, key), excludeKey(e.ApprovedKeys, key), true
	}
}

// GetLink returns the Welcome of the device that caller names.
func GetLink(reader shard.Reader, caller *servicepb.Caller) (*korvelv1.GetLinkResponse, error) {
	if state := classifyWithoutSignIn(reader, caller); state.Error != nil {
		return nil, state.Error
	} else if state.State == korvelv1.Device_LINKING {
		return nil, korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "no sibling has added device %x yet", caller.DeviceKey)
	}
	link := getRow[korvelv1.GetLinkResponse](reader, tableLink.buildUserKey(caller.User, caller.DeviceKey))
	if link == nil {
		return nil, korvelv1.Errorf(korvelv1.Error_EXPIRED, "device %x has no unexpired link request or Welcome", caller.DeviceKey)
	}
	return link, nil
}

// ListDevices returns every device of user, revoked ones included, oldest first.
func ListDevices(reader shard.Reader, user string) (devices []*korvelv1.Device) {
	scanRows(reader, tableDevice.buildUserKey(user, nil), nil, func(row *accountpb.DeviceRow) bool {
		devices = append(devices, row.Device)
		return true
	})
	slices.SortStableFunc(devices, func(a, b *korvelv1.Device) int { return cmp.Compare(a.CreatedUnixMs, b.CreatedUnixMs) })
	fillLegacyApprovals(reader, user, devices)
	fillErasureStates(reader, user, devices)
	return devices
}
