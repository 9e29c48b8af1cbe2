package device_test

import (
	"regexp"
	"strings"
	"testing"
)

func TestSDKLinksNoServerCodeAndNoGRPC(t *testing.T) {
	shared := regexp.MustCompile(
		`/korvel/internal/(engine|protocol|cluster/traffic|platform/(assembly|backoff|proxydial|tcpdial|wirefield))(/|$)`)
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
