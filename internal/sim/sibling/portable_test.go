package sibling

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

func TestPortableEnvironmentDisablesTheExtensions(t *testing.T) {
	const childVariable = "KORVEL_TEST_PORTABLE"
	if os.Getenv(childVariable) != "" {
		if err := checkPortable(); err != nil {
			t.Fatal(err)
		}
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	command.Env = append(append(os.Environ(), childVariable+"=1"), buildPortableEnvironment()...)
	if output, err := command.CombinedOutput(); err != nil || bytes.Contains(output, []byte("unknown cpu feature")) {
		t.Errorf("child process: error %v, output %q", err, output)
	}
}
