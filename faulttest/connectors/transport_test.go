//go:build faulttest

package connectors

import (
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport/grpctransport"
	"korvel.example/korvel/faulttest/internal/harness"
)

func TestHeldIdleSiblingLeavesIsolatedNodeBehindLoadBalancer(t *testing.T) {
	c := startCluster(t, clusterOptions{hasPeerProxies: true})
	balancer := startTCPProxy(t, c.addresses[nodeCount-1])
	phone := c.installApplication(c.createPerson("1", "kofi"), "phone")
	phone.transport.Addresses, phone.config.SelfUpdateInterval = []string{balancer.address}, -1
	harness.RequireSuccess(t, "enrol kofi", phone.startDevice(device.Enrol))
	c.addresses = c.addresses[:nodeCount-1]
	c.writeProfile(c.addresses)
	balancer.backends.Store(&c.addresses)
	ama := c.enrolUser("ama", "desktop")
	phone.linkDevice("laptop").Disconnect()
	group := ama.createGroup(phone)
	time.Sleep(10 * time.Second)

	c.isolateLastNode()
	start := time.Now()
	time.Sleep(5 * time.Second)
	ama.sendMessage(group, "during the partition")
	c.requireAdmin("revoke", "kofi", "laptop", "--watch", "--timeout", "60s")
	phone.requireMessage("during the partition")
	t.Logf("done %s after the partition", time.Since(start))
}

// proxiedHost is in every node certificate. Only the test's proxies resolve it.
const proxiedHost = "korvel-peer.internal"

func dialProxiedAddress(address string) (net.Conn, error) {
	port, isKnown := strings.CutPrefix(address, proxiedHost+":")
	if !isKnown {
		return nil, fmt.Errorf("address %q is not a node", address)
	}
	return net.Dial("tcp", "127.0.0.1:"+port)
}

func serveTunnel(writer http.ResponseWriter, request *http.Request) {
	backend, err := dialProxiedAddress(request.Host)
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	if client, _, err := http.NewResponseController(writer).Hijack(); err == nil {
		fmt.Fprint(client, "HTTP/1.1 200 OK\r\n\r\n")
		new(tcpProxy).joinConnections(client, backend)
	}
}

// serveSOCKS implements CONNECT to a domain name with no authentication (RFC 1928).
func serveSOCKS(client net.Conn) {
	readBytes := func(count int) []byte {
		buffer := make([]byte, count)
		_, _ = io.ReadFull(client, buffer) // Zeros fail a later check.
		return buffer
	}
	greeting := readBytes(2)
	if greeting[0] != 5 {
		return
	}
	readBytes(int(greeting[1]))
	_, _ = client.Write([]byte{5, 0})
	host := readBytes(int(readBytes(5)[4]))
	if backend, err := dialProxiedAddress(fmt.Sprintf("%s:%d", host, binary.BigEndian.Uint16(readBytes(2)))); err == nil {
		_, _ = client.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
		new(tcpProxy).joinConnections(client, backend)
	}
}

// startForwardProxy returns the environment that selects the proxy.
func (c *cluster) startForwardProxy(scheme string) []string {
	switch scheme {
	case "socks5":
		listener := listenLocally(c.t)
		go acceptConnections(listener, serveSOCKS)
		return []string{"HTTPS_PROXY=socks5://" + listener.Addr().String()}
	case "https":
		server := createServer(c.t, serveTunnel)
		server.StartTLS()
		harness.WriteFile(c.t, c.buildPath("proxy.pem"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
		return []string{"HTTPS_PROXY=" + server.URL, "SSL_CERT_FILE=" + c.buildPath("proxy.pem")}
	}
	return []string{"HTTPS_PROXY=" + startServer(c.t, serveTunnel).URL}
}

// H1, W5. korvel admin uses the proxy support of grpc-go. That drops resolver.Address.ServerName, so TLS
// verifies the name "nodes", and it sends a plaintext CONNECT whatever the proxy's scheme.
func TestFaultAdminFailsBehindAnyProxy(t *testing.T) {
	t.Parallel()
	for name, scheme := range map[string]string{"http": "http", "https": "https", "socks5": "socks5", "control": "http"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			var addresses []string
			for _, port := range c.ports {
				addresses = append(addresses, fmt.Sprint(proxiedHost, ":", port))
			}
			if name != "control" { // Loopback addresses bypass the proxy.
				c.writeProfile(addresses)
			}
			environment := append(c.startForwardProxy(scheme), "NO_PROXY=", "no_proxy=")
			if result := runKorvel(t, environment, "device", "--profile", c.buildPath("profile.json"), "--timeout", "30s",
				"--key-file", c.buildPath("store.key"), "--store", c.buildPath("laptop.db"), "enrol", "kofi", "laptop"); result.exitCode != 0 {
				t.Fatalf("korvel device enrol: %s", result)
			}
			if result := c.runAdminWithEnvironment(environment, "revoke", "kofi", "laptop"); result.exitCode != 0 {
				t.Errorf("korvel admin revoke fails through the proxy that korvel device uses: %s", result)
			}
		})
	}
}

func TestHeldFailoverBehindLoadBalancer(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"WebSocket", "gRPC"} {
		t.Run(protocol, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			balancer := startTCPProxy(t, c.addresses[2])
			ama, phone := c.enrolUser("ama", "desktop"), c.installApplication(c.createPerson("1", "kofi"), "phone")
			if phone.transport.Addresses = []string{balancer.address}; protocol == "gRPC" {
				phone.transport.OpenStream = grpctransport.OpenStream
			}
			harness.RequireSuccess(t, "enrol kofi", phone.startDevice(device.Enrol))
			balancer.backends.Store(&c.addresses)
			phone.linkDevice("laptop")
			group := ama.createGroup(phone)
			c.pauseNode(3)
			ama.sendMessage(group, "after the pause")
			phone.requireMessage("after the pause")
			c.requireAdmin("revoke", "kofi", "laptop", "--watch", "--timeout", "60s")
		})
	}
}
