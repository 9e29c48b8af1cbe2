//go:build faulttest

package connectors

import (
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/emptypb"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/device/transport/grpctransport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// startGRPCProxy terminates TLS and HTTP/2, and forwards each stream to backend. If NGINX_BINARY is set, that
// program is the proxy. Otherwise it is a grpc-go server with default options.
func (c *cluster) startGRPCProxy(backend string) (address string) {
	keyPath := c.buildPath("config/node-1/node.pem")
	if binary := os.Getenv("NGINX_BINARY"); binary != "" {
		return c.startNginx(binary, keyPath, backend)
	}
	certificate, err := tls.LoadX509KeyPair(keyPath, keyPath)
	harness.RequireSuccess(c.t, "load the proxy's certificate", err)
	connection, err := grpc.NewClient("passthrough:///"+backend, grpc.WithTransportCredentials(credentials.NewTLS(c.tls)))
	harness.RequireSuccess(c.t, "create the proxy's client", err)
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificate)), grpc.UnknownServiceHandler(func(_ any, client grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(client)
		node, err := connection.NewStream(client.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() { _ = forwardMessages(client.RecvMsg, node.SendMsg) }() // The opposite direction reports a failure.
		return forwardMessages(node.RecvMsg, client.SendMsg)
	}))
	listener := listenLocally(c.t)
	go func() { _ = server.Serve(listener) }() // Serve returns after Stop.
	c.t.Cleanup(func() {
		server.Stop()
		_ = connection.Close()
	})
	return listener.Addr().String()
}

// forwardMessages keeps each message's content as unknown fields.
func forwardMessages(receive, send func(any) error) (err error) {
	for err == nil {
		message := &emptypb.Empty{}
		if err = receive(message); err == nil {
			err = send(message)
		}
	}
	return err
}

const nginxConfig = `daemon off; master_process off; pid DIRECTORY/pid; events {}
http {
  access_log off; client_body_temp_path DIRECTORY; proxy_temp_path DIRECTORY; fastcgi_temp_path DIRECTORY;
  uwsgi_temp_path DIRECTORY; scgi_temp_path DIRECTORY;
  server {
    listen %s ssl http2; ssl_protocols TLSv1.3; ssl_certificate %s; ssl_certificate_key %[2]s; client_max_body_size 0;
    location / { grpc_pass grpcs://%s; grpc_ssl_protocols TLSv1.3; }
  }
}`

func (c *cluster) startNginx(binary, keyPath, backend string) (address string) {
	directory, address := c.t.TempDir(), formatAddress(harness.FindFreePorts())
	harness.WriteFile(c.t, directory+"/nginx.conf", fmt.Sprintf(strings.ReplaceAll(nginxConfig, "DIRECTORY", directory), address, keyPath, backend))
	nginx := exec.Command(binary, "-c", directory+"/nginx.conf", "-e", directory+"/error.log")
	nginx.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	harness.RequireSuccess(c.t, "start nginx", nginx.Start())
	c.t.Cleanup(func() {
		_ = nginx.Process.Kill()
		_ = nginx.Wait()
	})
	time.Sleep(time.Second)
	return address
}

// W6, C9, B2. The client counts every byte of the socket as a sign of life. An HTTP/2 proxy answers each of
// its pings with a WINDOW_UPDATE or PING frame, so the client never finds that the node is silent.
func TestFaultClientStaysOnSilentNodeBehindGRPCProxy(t *testing.T) {
	runWithControl(t, func(t *testing.T, terminatesHTTP2 bool) {
		c := startCluster(t, clusterOptions{})
		phone := c.installApplication(c.createPerson("1", "kofi"), "phone")
		phone.transport.Addresses, phone.transport.OpenStream = nil, grpctransport.OpenStream
		nodeIDs := map[string]int32{}
		for index, backend := range c.addresses {
			address := startTCPProxy(t, backend).address
			if terminatesHTTP2 {
				address = c.startGRPCProxy(backend)
			}
			phone.transport.Addresses, nodeIDs[address] = append(phone.transport.Addresses, address), int32(index+1)
		}
		var currentNodeID atomic.Int32
		phone.transport.Observe = func(attempt transport.Attempt) { currentNodeID.Store(nodeIDs[attempt.Address]) }
		harness.RequireSuccess(t, "enrol kofi", phone.startDevice(device.Enrol))
		ama, laptop := c.enrolUser("ama", "desktop"), phone.linkDevice("laptop")
		group := ama.createGroup(phone)
		time.Sleep(2 * time.Second)

		c.pauseNode(int(currentNodeID.Load()))
		start := time.Now()
		_, err := phone.Revoke(harness.CreateContext(t, 50*time.Second), laptop.ID())
		t.Logf("Revoke returned %v after %s", err, time.Since(start))
		if err != nil {
			laptop.sendMessage(group, "sent by the thief")
			ama.requireMessage("sent by the thief")
			t.Errorf("with one of three nodes paused, Revoke did not fail over, and the reported laptop still sends")
		}
	})
}
