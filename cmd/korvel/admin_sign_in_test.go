package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestOldTokenSignsInAgainAndOperatorRevokesDuringAnOutage(t *testing.T) {
	running, err := fixture.Start(t.Context(), localcluster.Options{NodeCount: 1, GatewayCount: 1})
	h := adminHarness{t, running, t.Context()}
	h.requireNoError(err)
	defer func() { h.requireNoError(running.Close()) }()
	for _, user := range []string{"ama", "bob", "kofi"} {
		_, err := h.createUser(user).CreateGroup(h.ctx)
		h.requireNoError(err)
	}
	idToken, _, _ := strings.Cut(h.runAdmin(0, `^\S+\n$`, "login"), "~")
	t.Setenv(adminTokenVariable, idToken)
	h.runAdmin(adminExitDenied, `failed`, "revoke", "ama", "laptop") // A gateway sees only this part.
	token, err := h.Cluster.IssueAgedToken(signin.DevelopmentAdministrator, time.Hour)
	h.requireNoError(err)
	t.Setenv(adminTokenVariable, token)
	listPath := filepath.Join(t.TempDir(), "devices.csv")
	h.requireNoError(os.WriteFile(listPath, []byte("bob,laptop\n"), 0o600))
	h.runAdmin(0, `ama +laptop .* done`, "revoke", "ama", "laptop", "--watch")
	h.runAdmin(0, `bob +laptop .* done`, "revoke", "--file", listPath, "--watch")

	directory := deployment.Directory(h.Cluster.Directory())
	h.requireNoError(directory.RenewSecrets(nil))
	operatorPath := directory.GetOperatorConfigPath()
	h.requireNoError(h.Cluster.StopIssuer())
	h.runAdmin(adminExitDenied, `failed`, "revoke", "kofi", "laptop")
	h.runAdmin(1, `^$`, "revoke", "kofi", "laptop", "--operator-config", h.Cluster.Nodes()[1].ConfigPath)
	h.runAdmin(adminExitNotFound, `failed`, "revoke", "nobody", "laptop", "--operator-config", operatorPath)
	h.runAdmin(0, `Kofi +laptop .* done +1 `, "revoke", "Kofi", "laptop", "--watch", "--operator-config", operatorPath)
	h.runAdmin(0, `ama#1 .* locked out`, "revoke", "ama#1", "phone\u202e", "--operator-config", operatorPath)
	h.runAdmin(0, `operator \(certificate [0-9A-F]+\)`, "audit", "kofi")

	decision := &korvelv1.Request{Body: &korvelv1.Request_DecideReview{DecideReview: &korvelv1.DecideReviewRequest{}}}
	revocation := &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{}}}
	for path, request := range map[string]*korvelv1.Request{operatorPath: decision, h.Cluster.Nodes()[1].ConfigPath: revocation} {
		err := node.RunWithAnyRole(h.ctx, path, func(client *cluster.Node) error {
			id := servicepb.LocateAccount(client.Router().Layout(), "kofi")
			input := &servicepb.DeviceRequest{Caller: &servicepb.Caller{User: "kofi"}, Request: request}
			_, err := accountservice.ServeOperator.Call(h.ctx, client.Router(), id, input)
			return err
		})
		if err == nil || !strings.Contains(err.Error(), "does not permit") {
			t.Errorf("%T with %s returned %v, expected a refusal", request.Body, path, err)
		}
	}
}
