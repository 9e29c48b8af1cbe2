// Package miniotest runs a MinIO server for one test.
package miniotest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"korvel.example/korvel/internal/platform/freeport"
)

// The server's credentials, and its bucket.
const (
	AccessKeyID     = "testaccess"
	SecretAccessKey = "testsecret123"
	Bucket          = "archive"
)

// Server has one empty bucket.
type Server struct {
	// Endpoint is a URL on the loopback interface.
	Endpoint string
}

// Start runs the program that KORVEL_TEST_MINIO names until the test ends. Without that variable, it skips the test.
func Start(t testing.TB) *Server {
	t.Helper()
	program := os.Getenv("KORVEL_TEST_MINIO")
	if program == "" {
		t.Skip("set KORVEL_TEST_MINIO to the path of the minio program")
	}
	address := freeport.ReserveAddress()
	command := exec.CommandContext(t.Context(), program, "server", t.TempDir(), "--quiet", "--address", address)
	command.Env = []string{
		"MINIO_ROOT_USER=" + AccessKeyID, "MINIO_ROOT_PASSWORD=" + SecretAccessKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off",
		"HOME=" + t.TempDir(),
	}
	command.Stderr = t.Output()
	if err := freeport.StartProcess(command.Start); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	server := &Server{Endpoint: "http://" + address}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		err := server.sendRequest(t.Context(), http.MethodGet, "/minio/health/cluster", nil)
		if err == nil {
			err = server.sendRequest(t.Context(), http.MethodPut, "/"+Bucket, nil)
		}
		if err == nil {
			return server
		} else if time.Now().After(deadline) {
			t.Fatalf("MinIO did not start: %v", err)
		}
	}
}

// SetQuota makes the bucket refuse an object of byteCount bytes or more. Zero removes the quota.
func (s *Server) SetQuota(t testing.TB, byteCount int) {
	t.Helper()
	body := fmt.Appendf(nil, `{"quota":%d,"size":%[1]d,"quotatype":"hard"}`, byteCount)
	if err := s.sendRequest(t.Context(), http.MethodPut, "/minio/admin/v3/set-bucket-quota?bucket="+Bucket, body); err != nil {
		t.Fatal(err)
	}
}

func (s *Server) sendRequest(ctx context.Context, method, path string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, s.Endpoint+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	digest := sha256.Sum256(body)
	payloadHash := hex.EncodeToString(digest[:])
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	credentials := aws.Credentials{AccessKeyID: AccessKeyID, SecretAccessKey: SecretAccessKey}
	err = signer.NewSigner().SignHTTP(ctx, credentials, request, payloadHash, "s3", "us-east-1", time.Now())
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	}
	return nil
}
