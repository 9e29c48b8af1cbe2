// Package proxydial connects the SDK and the commands to a node through the proxy of the environment.
package proxydial

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"

	"korvel.example/korvel/internal/platform/tcpdial"
)

// DialByEnvironment connects to address directly, or through the proxy that HTTPS_PROXY and NO_PROXY select.
func DialByEnvironment(ctx context.Context, network, address string) (net.Conn, error) {
	proxyURL, err := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: address})
	if err != nil {
		return nil, err
	}
	if proxyURL == nil {
		return tcpdial.DialContext(ctx, network, address)
	}
	socket, err := dialThroughProxy(ctx, proxyURL, address)
	if err != nil {
		// The user name may be a token, and the password of a malformed URL is parsed as a path.
		return nil, fmt.Errorf("HTTPS_PROXY %s://%s: %w", proxyURL.Scheme, proxyURL.Host, err)
	}
	return socket, nil
}

// directDialer is the proxy.Dialer and proxy.ContextDialer that reaches a SOCKS proxy.
type directDialer struct{}

func (directDialer) Dial(network, address string) (net.Conn, error) {
	return tcpdial.DialContext(context.Background(), network, address)
}

func (directDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return tcpdial.DialContext(ctx, network, address)
}

func dialThroughProxy(ctx context.Context, proxyURL *url.URL, address string) (net.Conn, error) {
	if proxyURL.Scheme != "http" && proxyURL.Scheme != "https" {
		socks, err := proxy.FromURL(proxyURL, directDialer{})
		if err != nil {
			return nil, err
		}
		if dialer, hasContext := socks.(proxy.ContextDialer); hasContext {
			return dialer.DialContext(ctx, "tcp", address)
		}
		return socks.Dial("tcp", address)
	}
	socket, err := tcpdial.DialContext(ctx, "tcp", net.JoinHostPort(proxyURL.Hostname(), cmp.Or(proxyURL.Port(), proxyURL.Scheme)))
	if err != nil {
		return nil, err
	}
	if proxyURL.Scheme == "https" {
		socket = tls.Client(socket, &tls.Config{ServerName: proxyURL.Hostname()})
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := requestTunnel(socket, proxyURL.User, address); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

func requestTunnel(socket net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	// The buffer takes no byte of the tunnel, because a TLS server does not speak first.
	response, err := http.ReadResponse(bufio.NewReader(socket), request) //nolint:bodyclose // the body is the tunnel
	if err == nil && response.StatusCode/100 != 2 {
		return fmt.Errorf("CONNECT %s was answered with %q", address, response.Status)
	}
	return err
}
