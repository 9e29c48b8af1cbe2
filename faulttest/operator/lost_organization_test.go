//go:build faulttest

package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// lostAccountScenario has lost the creation of the account of kofi, a user of the organization home.
type lostAccountScenario struct {
	*cluster
	additionalProvider *harness.Provider
}

func startLostAccountScenario(t *testing.T) lostAccountScenario {
	const table = "[[additional_sign_in]]\nrequired_acr = ['any']\nissuer_url = %q\nclient_id = %q\norganization = 'beta'\nadministrator_value = %q"
	s := lostAccountScenario{additionalProvider: harness.StartProvider(t)}
	s.cluster = startCluster(t, clusterOptions{
		shardCount: 1, replicationFactor: 1,
		extraConfig: fmt.Sprintf(table, s.additionalProvider.URL, harness.ClientID, harness.AdministratorGroup),
	})
	s.stopAllNodes()
	for _, id := range s.listNodes() {
		s.replaceConfigText(id, `\[sign_in\]`, "[sign_in]\nuser_claim = 'email'\norganization_claim = 'org'")
	}
	s.startNodes(s.listNodes()...)
	s.waitUntilHealthy()
	s.enrolAndLoseAccount(s.installDevice("owner", "home", "phone"))
	return s
}

func (s lostAccountScenario) installDevice(subject, organization, name string) *application {
	a := s.installApplication("kofi", name)
	a.config.SignIn = func(_ context.Context, nonce string) (string, error) {
		return s.provider.SignClaims(map[string]any{"sub": subject, "email": "kofi", "org": organization, "nonce": nonce}), nil
	}
	return a
}

// recoverWithApproval asks the help desk of organization at provider. After its refusal, it returns ErrApprovalRequired.
func (s lostAccountScenario) recoverWithApproval(a *application, provider *harness.Provider, organization string) error {
	s.t.Setenv("KORVEL_ADMIN_TOKEN", provider.SignClaims(map[string]any{"sub": "admin", "email": "admin", "org": organization}))
	return a.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		config.ShowRecoveryCode = func(code string) {
			output, err := s.runAdmin("approve-recovery", config.User, code)
			s.t.Logf("the help desk of %s: %v: %s", organization, err, output)
			if err != nil {
				cancel()
			}
		}
		return device.Recover(ctx, config)
	})
}

// S11, S14. The name has a new holder, who asks the help desks of other organizations.
func TestFaultForeignHelpDeskApprovesRecoveryOfALostAccount(t *testing.T) {
	s := startLostAccountScenario(t)
	for organization, provider := range map[string]*harness.Provider{"acme": s.provider, "beta": s.additionalProvider} {
		err := s.recoverWithApproval(s.installDevice("new holder", "home", organization), provider, organization)
		if !errors.Is(err, device.ErrApprovalRequired) {
			t.Fatalf("Recover with the approval of %s returned %v, expected ErrApprovalRequired", organization, err)
		}
	}
	harness.RequireSuccess(t, "Recover", s.recoverWithApproval(s.installDevice("owner", "home", "tablet"), s.provider, "home"))
}

// The lost account is of a user of beta, the additional provider's organization. Only that help desk approves.
func TestFaultLostAccountOfAnAdditionalProviderIsUnrecoverable(t *testing.T) {
	s := startLostAccountScenario(t)
	installDevice := func(name string) *application {
		a := s.installApplication("ama", name)
		a.config.SignIn = func(_ context.Context, nonce string) (string, error) {
			return s.additionalProvider.SignToken("ama", nonce), nil
		}
		return a
	}
	s.enrolAndLoseAccount(installDevice("phone"))
	tablet := installDevice("tablet")
	tablet.config.ShowRecoveryCode = nil
	if err := tablet.startDevice(device.Recover); !errors.Is(err, device.ErrApprovalRequired) {
		t.Fatalf("Recover without an approval returned %v, expected ErrApprovalRequired", err)
	}
	harness.RequireSuccess(t, "Recover", s.recoverWithApproval(tablet, s.additionalProvider, "beta"))
	if groups := tablet.ListGroups(); tablet.User() != "ama" || len(groups) != 1 {
		t.Errorf("the tablet has user %q and %d groups, expected ama and 1", tablet.User(), len(groups))
	}
}

// S14. The provider has given the name to a user of acme, whose own help desk approves.
func TestFaultNewHolderInAnotherOrganizationRecoversALostAccount(t *testing.T) {
	s := startLostAccountScenario(t)
	tablet := s.installDevice("new holder", "acme", "tablet")
	if s.recoverWithApproval(tablet, s.provider, "acme") == nil && tablet.User() == "kofi" {
		t.Error("a user of acme has recovered the account")
	}
}

// S14. The lost account of a user of home keeps its organization, which its group has recorded.
func TestFaultDefaultHelpDeskDeactivatesALostAccount(t *testing.T) {
	s := startLostAccountScenario(t)
	deactivateAs := func(organization string) error {
		t.Setenv("KORVEL_ADMIN_TOKEN", s.provider.SignClaims(map[string]any{"sub": "admin", "email": "admin", "org": organization}))
		output, err := s.runAdmin("deactivate", "kofi", "--yes")
		t.Logf("the help desk of %s: %v: %s", organization, err, output)
		return err
	}
	if deactivateAs("acme") == nil {
		t.Fatal("the help desk of acme has deactivated the account")
	}
	if deactivateAs("default") == nil {
		t.Error("the help desk of default has deactivated a user of home")
	}
	harness.ExpectSuccess(t, "deactivate as the help desk of home", deactivateAs("home"))
}

// Release 0.3.0 records no organization at a join, and loses the account. No help desk then has rights over it, until an
// operator has approved its recovery. In the control this release does both, and the operator has no such right.
func TestFaultDefaultHelpDeskDeactivatesALostAccountOfTheThirdRelease(t *testing.T) {
	run := func(t *testing.T, isThirdRelease bool) {
		options := clusterOptions{shardCount: 1, replicationFactor: 1}
		if isThirdRelease {
			options.binary = os.Getenv("KORVEL_THIRD_RELEASE_BINARY")
		}
		c := startCluster(t, options)
		c.stopAllNodes()
		for _, id := range c.listNodes() { // The user kofi belongs to the organization kofi.
			c.replaceConfigText(id, `\[sign_in\]`, "[sign_in]\nuser_claim = 'sub'\norganization_claim = 'email'")
		}
		c.startNodes(c.listNodes()...)
		c.waitUntilHealthy()
		c.loseAccountChanges(func() {
			line := commandLine{c, c.binary}
			line.requireDevice("kofi-phone", "enrol", "kofi", "phone")
			line.requireDevice("kofi-phone", "create")
		})
		if isThirdRelease {
			c.upgradeNodes()
		}
		deactivateAs := func(organization string) error {
			t.Setenv("KORVEL_ADMIN_TOKEN", c.provider.SignClaims(map[string]any{"sub": "admin", "name": "admin", "email": organization}))
			output, err := c.runAdmin("deactivate", "kofi", "--yes")
			t.Logf("the help desk of %s: %v: %s", organization, err, output)
			return err
		}
		if deactivateAs("default") == nil {
			t.Fatal("the help desk of default has deactivated a user of another organization")
		}
		const operator = "the operator"
		approve := func(organization string, arguments ...string) (string, error) {
			if organization == operator {
				return c.runCommand(append(append([]string{"admin"}, arguments...), "--operator-config", c.buildPath("config/operator/operator.toml"))...)
			}
			t.Setenv("KORVEL_ADMIN_TOKEN", c.provider.SignClaims(map[string]any{"sub": "admin", "name": "admin", "email": organization}))
			return c.runAdmin(arguments...)
		}
		for _, id := range c.listNodes() { // With a changeable name, a recovery needs an approval.
			c.replaceConfigText(id, `user_claim = 'sub'`, "user_claim = 'name'")
		}
		c.stopAllNodes()
		c.startNodes(c.listNodes()...)
		c.waitUntilHealthy()
		tablet := c.installApplication("kofi", "tablet")
		tablet.config.SignIn = func(_ context.Context, nonce string) (string, error) {
			return c.provider.SignClaims(map[string]any{"sub": "owner", "name": "kofi", "email": "kofi", "nonce": nonce}), nil
		}
		approvalCount := 0
		harness.RequireSuccess(t, "Recover", tablet.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
			config.ShowRecoveryCode = func(code string) {
				for _, organization := range []string{"default", "acme", "kofi", operator} {
					isAllowed := organization == operator && isThirdRelease || organization == "kofi" && !isThirdRelease
					output, err := approve(organization, "approve-recovery", "kofi", code)
					if (err == nil) != isAllowed {
						t.Errorf("the approval of %q returned %v, expected success: %t: %s", organization, err, isAllowed, output)
					}
				}
				approvalCount++
			}
			return device.Recover(ctx, config)
		}))
		if approvalCount == 0 {
			t.Error("the recovery has asked for no approval")
		}
		harness.ExpectSuccess(t, "deactivate as the user's help desk", deactivateAs("kofi"))
	}
	t.Run("trigger", func(t *testing.T) { run(t, true) })
	t.Run("control", func(t *testing.T) { run(t, false) })
}
