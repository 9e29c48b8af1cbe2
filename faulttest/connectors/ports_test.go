//go:build faulttest

package connectors

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

func TestHeldPortAccessAndLimits(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	client, consoleAddress := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls}}, formatAddress(c.ports[0]+2)
	expectStatus := func(expected int, method, token, body string) {
		t.Helper()
		request, _ := http.NewRequest(http.MethodPost, "https://"+consoleAddress+"/api/"+method, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := client.Do(request)
		harness.RequireSuccess(t, method, err)
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("%s has status %d, expected %d", method, response.StatusCode, expected)
		}
	}
	administrator := claims{"sub": "admin", "email": "admin"}
	for _, method := range korvelgrpc.Admin_ServiceDesc.Methods {
		expectStatus(http.StatusUnauthorized, method.MethodName, "", "{}")
		expectStatus(http.StatusUnauthorized, method.MethodName, c.provider.SignClaims(administrator, claims{"exp": 1}), "{}")
		expectStatus(http.StatusUnauthorized, method.MethodName, c.provider.SignClaims(administrator, claims{"aud": "other"}), "{}")
		expectStatus(http.StatusForbidden, method.MethodName, c.provider.SignClaims(claims{"sub": "1", "email": "kofi", "groups": []string{"help-desk-2"}}), "{}")
	}
	token := c.provider.SignClaims(administrator)
	expectStatus(http.StatusOK, "FindUsers", token, "{}")
	const maxPrefixBytes = 2<<10 - 3 // The field's tag and length count towards the limit of 2 KiB.
	expectStatus(http.StatusOK, "FindUsers", token, fmt.Sprintf(`{"prefix": %q}`, strings.Repeat("x", maxPrefixBytes)))
	expectStatus(http.StatusBadRequest, "FindUsers", token, fmt.Sprintf(`{"prefix": %q}`, strings.Repeat("x", maxPrefixBytes+1)))
	expectStatus(http.StatusBadRequest, "FindUsers", token, "{}"+strings.Repeat(" ", 16<<10))
	expectStatus(http.StatusRequestHeaderFieldsTooLarge, "FindUsers", strings.Repeat("x", 42<<10), "{}")

	slow, err := tls.Dial("tcp", consoleAddress, c.tls)
	harness.RequireSuccess(t, "dial the console", err)
	defer slow.Close()
	fmt.Fprint(slow, "POST /api/FindUsers HTTP/1.1\r\n")
	_ = slow.SetReadDeadline(time.Now().Add(12 * time.Second))
	if _, err := io.ReadAll(slow); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("an incomplete request kept its connection for 12 s")
	}

	runKorvel(t, nil, "cluster", "create", c.buildPath("other"), "127.0.0.1", "--required-acr", "any", "--issuer-url", c.provider.URL, "--client-id", harness.ClientID)
	foreign, err := tls.LoadX509KeyPair(c.buildPath("other/node-1/node.pem"), c.buildPath("other/node-1/node.pem"))
	harness.RequireSuccess(t, "load another cluster's certificate", err)
	for _, certificates := range [][]tls.Certificate{nil, {foreign}} {
		config := c.tls.Clone()
		config.Certificates = certificates
		peer, err := tls.Dial("tcp", formatAddress(c.ports[0]+1), config)
		if err == nil {
			_ = peer.SetReadDeadline(time.Now().Add(3 * time.Second))
			_, err = peer.Read(make([]byte, 1))
			peer.Close()
		}
		if !strings.Contains(fmt.Sprint(err), "certificate") {
			t.Errorf("the peer port answered %d certificates with %v, expected a certificate alert", len(certificates), err)
		}
	}
}

func TestHeldTracesNameNobody(t *testing.T) {
	var mutex sync.Mutex
	var exported []byte
	collector := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		exported = append(exported, body...)
	})
	c := startCluster(t, clusterOptions{tables: fmt.Sprintf("[tracing]\nendpoint_url = '%s/v1/traces'\nsample_fraction = 1.0", collector.URL)})
	ama, phone := c.enrolUser("ama@example.com", "desktop"), c.enrolUser("kofi@example.com", "phone")
	laptopID, group := phone.linkDevice("laptop").ID(), ama.createGroup(phone)
	_, _ = ama.AddMembers(ama.createContext(), group, "unknown@example.com")
	c.requireAdmin("revoke", phone.User(), "laptop", "--watch")
	ama.sendMessage(group, "confidential")
	time.Sleep(8 * time.Second)
	mutex.Lock()
	defer mutex.Unlock()
	for _, text := range []string{"gateway.request", "@example.com", group.String(), string(group[:]), laptopID.String(), string(laptopID[:])} {
		if isFound := strings.Contains(string(exported), text); isFound != (text == "gateway.request") {
			t.Errorf("the spans contain %q: %t", text, isFound)
		}
	}
	c.expectLogsWithout("confidential")
}
