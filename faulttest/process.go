//go:build faulttest

package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// firstRelease is the commit from which the upgrade tests start.
const firstRelease = "169307f"

// secondRelease is the commit of release 0.2.0.
const secondRelease = "5203d39"

// thirdRelease is the commit of release 0.3.0.
const thirdRelease = "1e6e5133"

// productDirectories has the packages outside faulttest whose TestFault functions share the harness of their other tests.
var productDirectories = map[string]string{
	"accountservice": "./internal/service/account/accountservice", "engine": "./internal/engine",
	"simcluster": "./internal/sim/simcluster", "web": "./web",
}

// buildTests builds the programs and test binaries into directory, and returns each test's PACKAGE/TEST name.
func buildTests(ctx context.Context, directory string) (names []string, err error) {
	const script = `chmod 755 "$1" # One test runs a node as another user.
		go build -o "$1/korvel" ./cmd/korvel
		go test -tags faulttest -c -o "$1/tests/" $(go list -tags faulttest ./faulttest/... | grep /faulttest/) "${@:5}"
		git archive --prefix=previous/ "$2" | tar -x -C "$1"
		go build -C "$1/previous" -o "$1/korvel-previous" ./cmd/korvel
		git archive --prefix=second/ "$3" | tar -x -C "$1"
		# Nodes refuse the SDK of 0.2.0. Tests need the stores that it writes, so this build sets client_version to 3.
		sed -i 's/request, start := s.buildAuthentication(conn), time.Now()/&; request.GetAuthenticate().ProtoReflect().SetUnknown([]byte{5 << 3, 3})/' \
			"$1/second/device/transport/session.go"
		go build -C "$1/second" -o "$1/korvel-second" ./cmd/korvel
		git archive --prefix=third/ "$4" | tar -x -C "$1"
		go build -C "$1/third" -o "$1/korvel-third" ./cmd/korvel`
	command := exec.CommandContext(ctx, "bash", "-eo", "pipefail", "-c", script, "bash", directory, firstRelease, secondRelease, thirdRelease)
	command.Args = slices.AppendSeq(command.Args, maps.Values(productDirectories))
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("build in the root of a git checkout: %w\n%s", err, output)
	}
	paths, err := filepath.Glob(filepath.Join(directory, "tests/*.test"))
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		packageName, pattern := strings.TrimSuffix(filepath.Base(path), ".test"), "^Test"
		if productDirectories[packageName] != "" {
			pattern = "^TestFault"
		}
		listing, err := exec.CommandContext(ctx, path, "-test.list", pattern).Output()
		if err != nil {
			return nil, fmt.Errorf("list the tests of %s: %w", filepath.Base(path), err)
		}
		for test := range strings.FieldsSeq(string(listing)) {
			names = append(names, packageName+"/"+test)
		}
	}
	return names, nil
}

// runTest returns the verbose output of one test. The end of its PID namespace ends all that it has started.
func runTest(ctx context.Context, binaryDirectory, name string) (string, error) {
	packageName, test, _ := strings.Cut(name, "/")
	const script = `mount -t proc proc /proc && ip link set lo up && "$@"; exit`
	command := exec.CommandContext(ctx, "bash", "-c", script, "bash", filepath.Join(binaryDirectory, "tests", packageName+".test"),
		"-test.v", "-test.run", "^"+test+"$", "-test.timeout", testTimeout.String())
	command.Dir = cmp.Or(productDirectories[packageName], filepath.Join("faulttest", packageName))
	command.Env = append(command.Environ(), "KORVEL_BINARY="+filepath.Join(binaryDirectory, "korvel"),
		"KORVEL_PREVIOUS_BINARY="+filepath.Join(binaryDirectory, "korvel-previous"),
		"KORVEL_SECOND_RELEASE_BINARY="+filepath.Join(binaryDirectory, "korvel-second"),
		"KORVEL_THIRD_RELEASE_BINARY="+filepath.Join(binaryDirectory, "korvel-third"))
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS,
	}
	output, err := command.CombinedOutput()
	if err != nil {
		output = fmt.Appendln(output, err)
	}
	return string(output), err
}

func saveOutput(name, output string) error {
	if *outputDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(*outputDirectory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*outputDirectory, strings.ReplaceAll(name, "/", ".")+".log"), []byte(output), 0o644)
}
