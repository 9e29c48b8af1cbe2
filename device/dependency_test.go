package device_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestSDKLinksNoServerCodeAndNoGRPC(t *testing.T) {
	shared := regexp.MustCompile(
		`/korvel/internal/(engine|protocol|cluster/traffic|platform/(assembly|backoff|jsvalue|proxydial|tcpdial|wirefield))(/|$)`)
	for _, target := range []struct{ goos, goarch, forbidden string }{
		{"linux", "amd64", `/korvel/internal/|grpc`},
		{"js", "wasm", `/korvel/internal/|grpc|sqlite|gorilla`},
	} {
		forbidden := regexp.MustCompile(target.forbidden)
		for path := range strings.FieldsSeq(runGo(t, target.goos, target.goarch, "list", "-deps", ".")) {
			if forbidden.MatchString(path) && !shared.MatchString(path) {
				t.Errorf("with GOOS=%s the SDK imports %s", target.goos, path)
			}
		}
	}
}

// runGo returns the output of the go command for the target goos and goarch.
func runGo(t *testing.T, goos, goarch string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Env, command.Stderr = append(os.Environ(), "GOOS="+goos, "GOARCH="+goarch), t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go %v: %v", arguments, err)
	}
	return strings.TrimSpace(string(output))
}
