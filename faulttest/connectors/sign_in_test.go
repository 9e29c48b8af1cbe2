//go:build faulttest

package connectors

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/browsersignin"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// startClusterWithCachedKey returns an administrator's token that every node has verified.
func startClusterWithCachedKey(t *testing.T) (*cluster, string) {
	if testing.Short() {
		t.Skip("the test waits 10 minutes for the provider's cache entry to expire")
	}
	c := startCluster(t, clusterOptions{})
	token := c.provider.SignClaims(claims{"sub": "admin", "email": "admin"})
	for _, address := range c.addresses {
		c.writeProfile([]string{address})
		c.requireAdmin("health")
	}
	c.writeProfile(c.addresses)
	return c, token
}

const providerCacheLifetime = 10*time.Minute + 6*time.Second

// H1, docs/limits.md: "Tokens signed with a known key need none". Each discovery discards the cached keys.
func TestFaultDiscoveryDiscardsKeysWhileKeySetIsDown(t *testing.T) {
	runWithControl(t, func(t *testing.T, isDiscoveryServed bool) {
		c, token := startClusterWithCachedKey(t)
		c.enrolUser("kofi", "laptop")
		c.provider.FailingPath.Store(new(map[bool]string{true: "/keys", false: "*"}[isDiscoveryServed]))
		time.Sleep(providerCacheLifetime)
		if result := c.runAdminWithToken(token, "revoke", "kofi", "laptop"); result.exitCode != 0 {
			t.Errorf("a valid token with a known key was refused: %s", result)
		}
	})
}

func TestHeldWithdrawnKeyExpires(t *testing.T) {
	c, token := startClusterWithCachedKey(t)
	c.provider.RotateKey("2")
	time.Sleep(providerCacheLifetime)
	for _, address := range c.addresses {
		c.writeProfile([]string{address})
		if result := c.runAdminWithToken(token, "health"); result.exitCode != 3 {
			t.Errorf("node %s, expected exit code 3: %s", address, result)
		}
	}
}

func TestHeldTokenChecks(t *testing.T) {
	c := startCluster(t, clusterOptions{signInKeys: "required_acr = ['mfa']"})
	kofi := c.createPerson("1", "kofi")
	kofi.claims["acr"] = "mfa"
	phone, validClaims := c.enrolPerson(kofi, "phone"), maps.Clone(kofi.claims)
	laptop, now := phone.linkDevice("laptop"), time.Now().Unix()
	for _, override := range []claims{
		{"auth_time": now - 310}, {"auth_time": now + 600}, {"auth_time": nil}, {"exp": now - 1}, {"exp": nil}, {"nbf": now + 600},
		{"aud": "other"}, {"aud": []string{harness.ClientID, "other"}, "azp": "other"}, {"iss": c.provider.URL + "/"}, {"nonce": "other"},
		{"nonce": nil}, {"sub": "2"}, {"sub": ""}, {"email_verified": false}, {"email": nil}, {"acr": "1"}, {"acr": nil},
		{"padding": strings.Repeat("x", 16<<10)},
	} {
		kofi.claims = maps.Clone(validClaims)
		recovered, linked := c.installApplication(kofi, "recovered"), c.installApplication(kofi, "linked")
		maps.Copy(kofi.claims, override)
		_, err := phone.Revoke(phone.createContext(), laptop.ID())
		for action, err := range map[string]error{
			"Revoke": err, "Recover": recovered.startDevice(device.Recover), "BeginLink": linked.startDevice(phone.approveNewDevice),
		} {
			isNewAccount := action == "Recover" && err == nil && recovered.User() != phone.User()
			if err == nil && !isNewAccount || errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s with claims %.80v returned %v, expected a refusal", action, override, err)
			}
		}
	}
	kofi.claims = validClaims
	kofi.claims["padding"] = strings.Repeat("x", 11<<10)
	for _, keyID := range []string{"2", "2", "3"} {
		c.provider.RotateKey(keyID)
		phone.linkDevice("linked with key " + keyID)
	}
	_, err := phone.Revoke(phone.createContext(), laptop.ID())
	harness.RequireSuccess(t, "Revoke", err)
	_, err = phone.WatchRevocation(phone.createContext(), laptop.ID(), nil)
	harness.RequireSuccess(t, "WatchRevocation", err)
	c.expectLogsWithout("eyJhbGci", "PRIVATE KEY")
}

// The sign-in outlasts the 30 s for which a connection may stay unauthenticated.
func TestHeldSlowBrowserSignIn(t *testing.T) {
	c := startCluster(t, clusterOptions{signInKeys: "required_acr = ['mfa']"})
	laptop := c.installApplication(c.createPerson("kofi", "kofi"), "laptop")
	laptop.config.SignIn = browsersignin.Flow{IssuerURL: c.provider.URL, ClientID: harness.ClientID, RequiredACR: []string{"mfa"}, OpenURL: func(url string) error {
		time.Sleep(40 * time.Second)
		response, err := http.Get(url + "&user=kofi")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}}.FetchToken
	harness.RequireSuccess(t, "Enrol", laptop.startDevice(device.Enrol))
}

func TestHeldRefreshDuringAbandonedSignIn(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	ama, phone := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "phone")
	laptop, group := phone.linkDevice("laptop"), ama.createGroup(phone)
	phone.beforeSignIn = func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	go func() { _, _ = phone.Revoke(t.Context(), laptop.ID()) }()
	time.Sleep(time.Second)
	c.requireAdmin("revoke", "kofi", "laptop", "--watch", "--timeout", "30s")
	ama.sendMessage(group, "old group")
	ama.sendMessage(ama.createGroup(phone), "new group")
	phone.requireMessage("old group")
	phone.requireMessage("new group")
}

func TestHeldPinnedIssuerKeyWithShared(t *testing.T) {
	c, shared := startCluster(t, clusterOptions{}), device.NewShared(100)
	ama, kofi := c.installApplication(c.createPerson("1", "ama"), "laptop"), c.installApplication(c.createPerson("2", "kofi"), "laptop")
	otherKey, _, _ := ed25519.GenerateKey(nil)
	ama.config.Shared, kofi.config.Shared, kofi.config.IssuerKeys = shared, shared, []ed25519.PublicKey{otherKey}
	harness.RequireSuccess(t, "enrol ama", ama.startDevice(device.Enrol))
	if kofi.startDevice(device.Enrol) == nil {
		t.Error("Enrol succeeded with another pinned key")
	}
}

func TestHeldRenameDeactivationAndProviderChange(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	ama, phone, yaw := c.enrolUser("ama", "desktop"), c.enrolUser("José@example.com", "phone"), c.enrolUser("yaw", "laptop")
	phone.person.claims["email"] = "jose.silva@example.com"
	laptop := phone.linkDevice("laptop")
	for _, name := range []string{"JOSE\u0301@example.com", "Jose.Silva@example.com", "josé@example.com#1"} {
		group := ama.createGroup()
		_, err := ama.AddMembers(ama.createContext(), group, name)
		harness.RequireSuccess(t, "AddMembers", err)
		ama.sendMessage(group, name)
		laptop.requireMessage(name)
		c.requireAdmin("devices", name)
	}

	yaw.Disconnect()
	group := ama.createGroup(phone)
	_, err := ama.AddMembers(ama.createContext(), group, "yaw")
	harness.RequireSuccess(t, "invite an offline user", err)
	keyPackage, err := ama.ClaimKeyPackage(ama.createContext(), "yaw")
	harness.RequireSuccess(t, "ClaimKeyPackage", err)
	c.requireAdmin("deactivate", "YAW", "--yes")
	c.requireAdmin("status", "yaw", "--watch", "--timeout", "30s")
	if _, err := ama.Commit(ama.createContext(), group, device.Change{Add: []*device.KeyPackage{keyPackage}}); err == nil {
		t.Error("a deactivated user was added with an earlier KeyPackage")
	}
	if members, _ := ama.ListMembers(group); len(members) != 2 {
		t.Errorf("the members are %q, expected the 2 active users", members)
	}
	for _, name := range []string{"yaw.other", "Yaw", "yaw"} {
		yaw.person.claims["email"] = name
		if err := c.installApplication(yaw.person, "phone").startDevice(device.Enrol); !errors.Is(err, device.ErrDeactivated) {
			t.Errorf("Enrol as %q returned %v, expected ErrDeactivated", name, err)
		}
	}

	next := harness.StartProvider(t)
	c.stopNodes()
	c.editConfigs(func(_ int, text string) string {
		return strings.NewReplacer(c.provider.URL, next.URL, "[sign_in]\n", "[sign_in]\nbinding_version = 2\n").Replace(text)
	})
	c.startNodes()
	phone.person.provider, phone.person.claims["sub"], yaw.person.provider = next, "new subject", next
	_, err = phone.Revoke(phone.createContext(), laptop.ID())
	harness.RequireSuccess(t, "Revoke with the new provider", err)
	if err := c.installApplication(yaw.person, "phone").startDevice(device.Enrol); !errors.Is(err, device.ErrDeactivated) {
		t.Errorf("Enrol with the new provider returned %v, expected ErrDeactivated", err)
	}
}

func TestHeldOrganizations(t *testing.T) {
	acme, beta := harness.StartProvider(t), harness.StartProvider(t)
	const table = "[[additional_sign_in]]\nrequired_acr = ['any']\nissuer_url = %q\nclient_id = 'korvel'\nuser_claim = 'email'\norganization = %q\nadministrator_value = 'help-desk'\n"
	c := startCluster(t, clusterOptions{tables: fmt.Sprintf(table, acme.URL, "acme") + fmt.Sprintf(table, beta.URL, "beta") +
		"[partners]\ndefault = ['acme', 'beta']\nacme = ['default', 'beta']\nbeta = ['acme']"})
	kofi := c.enrolUser("kofi", "phone")
	laptop := kofi.linkDevice("laptop")
	partner := c.enrolPerson(&person{acme, claims{"sub": "subject of kofi", "email": "kofi"}}, "laptop")
	stranger := c.enrolPerson(&person{beta, claims{"sub": "1", "email": "bea"}}, "laptop")
	group := kofi.createGroup(partner)
	_, hiddenErr := kofi.AddMembers(kofi.createContext(), group, "bea")
	_, unknownErr := kofi.AddMembers(kofi.createContext(), group, "xyz")
	if fmt.Sprint(hiddenErr) != strings.ReplaceAll(unknownErr.Error(), "xyz", "bea") {
		t.Errorf("a hidden user gives %v and an unknown one %v", hiddenErr, unknownErr)
	}
	keyPackage, err := partner.ClaimKeyPackage(kofi.createContext(), "bea")
	harness.RequireSuccess(t, "ClaimKeyPackage", err)
	if _, err := kofi.Commit(kofi.createContext(), group, device.Change{Add: []*device.KeyPackage{keyPackage}}); err == nil {
		t.Error("a user of an organization that is no mutual partner was added")
	}
	partner.addMember(group, stranger)

	c.requireAdmin("revoke", "kofi", "laptop", "--watch")
	token := beta.SignClaims(claims{"sub": "admin", "email": "admin"})
	for _, command := range []string{
		"devices %s", "revoke %s phone", "revoke %s " + laptop.ID().String(), "status %s", "audit %s", "users %s", "changes %s laptop",
		"undo %s laptop --all --since 1h", "deactivate %s --yes",
	} {
		hidden := c.runAdminWithToken(token, strings.Fields(fmt.Sprintf(command, "kofi"))...).String()
		unknown := c.runAdminWithToken(token, strings.Fields(fmt.Sprintf(command, "wxyz"))...).String()
		if hidden != strings.ReplaceAll(unknown, "wxyz", "kofi") {
			t.Errorf("%q differs for a hidden user: %s\nand an unknown one: %s", command, hidden, unknown)
		}
	}
	c.runAdminWithToken(acme.SignClaims(claims{"sub": "admin", "email": "admin"}), "deactivate", "kofi", "--yes")
	if kofi.readState() != "ACTIVE" || !waitUntil(callTimeout, func() bool { return partner.Err() != nil }) {
		t.Error("an administrator's name did not select the user of their own organization")
	}
}

func TestHeldUnknownKeyLearnsNothing(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.enrolUser("user_a", "laptop")
	c.enrolUser("user_b", "phone").linkDevice("laptop")
	c.enrolUser("user_c", "laptop")
	c.requireAdmin("revoke", "user_b", "laptop")
	c.requireAdmin("deactivate", "user_c", "--yes")
	variablePart := regexp.MustCompile(`\bid:\s*\d+|\d{13}|user_.`)
	listResponses := func(user string) []string {
		var mutex sync.Mutex
		responses := map[string]bool{}
		a := c.installApplication(c.createPerson("", user), "unknown")
		a.transport.Observe = func(attempt transport.Attempt) {
			mutex.Lock()
			defer mutex.Unlock()
			responses[variablePart.ReplaceAllString(attempt.Response.String(), "")] = true
		}
		_ = errors.Join(a.startDevice(device.Enrol), a.startDevice(device.Recover), a.startDevice(a.approveNewDevice))
		return slices.Sorted(maps.Keys(responses))
	}
	expected := listResponses("user_d")
	for _, user := range []string{"user_a", "user_b", "user_c"} {
		if responses := listResponses(user); !slices.Equal(responses, expected) {
			t.Errorf("the responses for %q are %q, and for an unknown user %q", user, responses, expected)
		}
	}
}

// C3. Recover creates an account if the subject has none, so it succeeds without revoking anything.
func TestFaultRecoverSucceedsWithoutRevoking(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRecreatedAtProvider bool) {
		c := startCluster(t, clusterOptions{})
		laptop := c.enrolUser("kofi", "laptop")
		if isRecreatedAtProvider {
			laptop.person.claims["sub"] = "new subject"
		}
		replacement := c.installApplication(laptop.person, "new laptop")
		if replacement.startDevice(device.Recover) == nil && laptop.readState() == "ACTIVE" {
			t.Errorf("Recover of %q succeeded by creating %q, and the lost laptop is still active", laptop.User(), replacement.User())
		}
	})
}

func TestHeldIssuerWithTrailingSlash(t *testing.T) {
	acme := harness.StartProvider(t)
	acme.URL += "/application/o/korvel/"
	c := startCluster(t, clusterOptions{tables: fmt.Sprintf("[[additional_sign_in]]\nrequired_acr = ['any']\nissuer_url = %q\nclient_id = 'korvel'\norganization = 'acme'", acme.URL)})
	c.enrolPerson(&person{acme, claims{"sub": "kofi", "email": "kofi"}}, "laptop").linkDevice("phone")
}

func TestHeldStructuredOrganizationClaimIsNotDefault(t *testing.T) {
	c := startCluster(t, clusterOptions{signInKeys: "organization_claim = 'organization'\norganization = 'default'"})
	for _, value := range []any{[]string{"acme"}, claims{"acme": claims{}}} {
		t.Log(c.installApplication(&person{c.provider, claims{"sub": "1", "email": "kofi", "organization": value}}, "laptop").startDevice(device.Enrol))
		if users := c.requireAdmin("users"); users != "" {
			t.Errorf("claim %v enrolled %q in the default organization", value, users)
		}
	}
}
