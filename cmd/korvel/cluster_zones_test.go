package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestClusterCreateGivesNoZoneAMajorityUnasked(t *testing.T) {
	for _, test := range []struct {
		zones, flags string
		isRefused    bool
	}{
		{"a b c", "", false},
		{"a a a", "", false},
		{"a a b", "", true},
		{"a a b", "--allow-zone-majority", false},
		{"a a b", "--replication-factor 1", false},
		{"a a a b c", "", false},
		{"a a a b c", "--replication-factor 5", true},
		{"a a b b c", "--replication-factor 5", false},
	} {
		arguments := append(strings.Fields("cluster create --archive /mnt/archive --issuer-url https://id.example.com "+
			"--client-id korvel --required-acr any "+test.flags), filepath.Join(t.TempDir(), "cluster"))
		for index, zone := range strings.Fields(test.zones) {
			arguments = append(arguments, fmt.Sprintf("host%d.example.com@%s", index, zone))
		}
		err := runRootCommand(t, arguments...)
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "would hold a majority") {
			t.Errorf("zones %q with flags %q returned %v, expected a refusal: %t", test.zones, test.flags, err, test.isRefused)
		}
	}
}
