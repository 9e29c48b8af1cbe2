//go:build !js

package transport

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestClientConnectsThroughProxyOfEnvironment(t *testing.T) {
	const nodeAddress = "node.invalid:443"
	config := startFakeNode(t, fakeNode{handleSend: acceptSend})
	listenAddress := config.Addresses[0]
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Host != nodeAddress || request.Header.Get("Proxy-Authorization") != "Basic a29maTpzZWNyZXQ=" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		node, err := net.Dial("tcp", listenAddress)
		if err != nil {
			return
		}
		defer node.Close()
		client, _, _ := http.NewResponseController(writer).Hijack()
		defer client.Close()
		go func() { _, _ = io.Copy(client, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), node)) }()
		_, _ = io.Copy(node, client)
	}))
	defer proxy.Close()
	t.Setenv("NO_PROXY", "other.invalid")
	t.Setenv("HTTPS_PROXY", "http://kofi:wrong@"+proxy.Listener.Addr().String())
	_, err := dialByEnvironment(t.Context(), "tcp", nodeAddress)
	if err == nil || !strings.Contains(err.Error(), "407") || strings.Contains(err.Error(), "wrong") {
		t.Fatalf("the error is %v, expected the proxy's status without the password", err)
	}
	t.Setenv("HTTPS_PROXY", "http://kofi:secret@"+proxy.Listener.Addr().String())
	config.Addresses, config.TLS.ServerName = []string{nodeAddress}, "127.0.0.1"
	client := Dial(config)
	defer client.Close()
	if _, err := client.OpenSession("kofi", testKey, Handler{}).Call(t.Context(), sendRequest); err != nil {
		t.Fatal(err)
	}
}
