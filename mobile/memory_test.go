package mobile_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"korvel.example/korvel/mobile"
)

const (
	extensionConfigVariable = "KORVEL_TEST_EXTENSION_CONFIG"
	backlogMessageCount     = 60
	backlogMessageBytes     = 200_000
)

// runExtensionIfRequested reads the backlog as a notification extension does and exits, if
// extensionConfigVariable holds a mobile.Config in JSON.
func runExtensionIfRequested() {
	encodedConfig := os.Getenv(extensionConfigVariable)
	if encodedConfig == "" {
		return
	}
	if err := readBacklog([]byte(encodedConfig)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func readBacklog(encodedConfig []byte) error {
	mobile.SetMemoryLimit(mobile.ExtensionMemoryBytes)
	var config mobile.Config
	if err := json.Unmarshal(encodedConfig, &config); err != nil {
		return err
	}
	extension := requireValue(mobile.CreateDevice(&config, storeKey))
	if err := extension.EnterForeground(); err != nil {
		return err
	}
	if err := extension.Sync(nil); err != nil {
		return err
	}
	for messageCount := 0; messageCount < backlogMessageCount; {
		if len(requireValue(extension.Receive(nil)).Plaintext) == backlogMessageBytes {
			messageCount++
		}
	}
	return extension.EnterBackground()
}

// measurePeakAnonymousBytes runs command and samples its RssAnon every millisecond.
func measurePeakAnonymousBytes(b *testing.B, command *exec.Cmd) (peakBytes uint64) {
	requireCode(b, "", command.Start())
	process, exited := requireValue(procfs.NewProc(command.Process.Pid)), make(chan error)
	go func() { exited <- command.Wait() }()
	for {
		select {
		case err := <-exited:
			requireCode(b, "", err)
			return peakBytes
		case <-time.After(time.Millisecond):
			if status, err := process.NewStatus(); err == nil {
				peakBytes = max(peakBytes, status.RssAnon)
			}
		}
	}
}

// BenchmarkExtensionMemory reports the peak memory of a process that reads a backlog. iOS allows an extension 24 MiB.
func BenchmarkExtensionMemory(b *testing.B) {
	for _, groupCount := range []int{1, backlogMessageCount} {
		b.Run(fmt.Sprintf("groups=%d", groupCount), func(b *testing.B) {
			var peakBytes uint64
			for b.Loop() {
				application, sender := enrolDevice(b), enrolDevice(b)
				requireCode(b, "", application.EnterBackground())
				for range groupCount {
					groupID := sender.createGroup(b, application)
					for range backlogMessageCount / groupCount {
						requireValue(sender.Send(nil, groupID, make([]byte, backlogMessageBytes), ""))
					}
				}
				config := *application.config
				config.SignIn = nil
				command := exec.CommandContext(b.Context(), requireValue(os.Executable()))
				command.Env = append(os.Environ(), extensionConfigVariable+"="+string(requireValue(json.Marshal(config))))
				command.Stderr = os.Stderr
				peakBytes = max(peakBytes, measurePeakAnonymousBytes(b, command))
			}
			b.ReportMetric(float64(peakBytes)/(1<<20), "peak-MiB")
		})
	}
}
