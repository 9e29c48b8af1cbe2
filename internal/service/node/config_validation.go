package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Validate reports every missing or malformed key. The cluster checks the rest when it starts.
func (c *Config) Validate() error {
	problems := findNegativeValues(reflect.ValueOf(*c), "")
	require := func(isSet bool, key string) {
		if !isSet {
			problems = append(problems, fmt.Errorf("%s is required", key))
		}
	}
	checkAddress := func(address, key string) {
		_, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil && address != "" {
			problems = append(problems, fmt.Errorf("%s is %q, expected HOST:PORT", key, address))
		}
	}
	if limit := c.Quotas.LinksPerDay; limit != 0 && limit < korvelv1.MaxDevices {
		problems = append(problems, fmt.Errorf("quotas.links_per_day is %d, expected at least %d", limit, korvelv1.MaxDevices))
	}
	const minMemTableBytes, maxMemTableBytes = 256 << 10, 4095 << 20
	if size := int64(c.Storage.MemTableBytes); size > 0 && size < minMemTableBytes || size > maxMemTableBytes {
		problems = append(problems, fmt.Errorf("storage.memtable_bytes is %d, expected 256 KiB to 4095 MiB", size))
	}
	require(c.NodeID != 0, "node_id")
	require(c.GatewayOnly || c.DataDirectory != "", "data_directory")
	require(c.GatewayOnly || c.RuntimeDirectory != "", "runtime_directory")
	require(c.Listen.Client != "", "listen.client")
	require(c.Listen.Peer != "", "listen.peer")
	require(c.SignIn.IssuerURL != "", "sign_in.issuer_url")
	require(c.SignIn.ClientID != "", "sign_in.client_id")
	for _, provider := range c.ListProviders() {
		if provider.NeedsACRChoice() {
			problems = append(problems, fmt.Errorf("required_acr (--required-acr) is required for the provider %q: list its levels that "+
				"need a second factor, or %q to let a password alone revoke and recover", provider.IssuerURL, signin.AnyACR))
		}
	}
	require(c.TLS.CertificateFile != "" || c.TLS.KeyFile == "", "tls.certificate_file")
	require(c.TLS.CertificateFile == "" || c.TLS.KeyFile != "", "tls.key_file")
	require(len(c.Cluster.InitialMembers) > 0, "cluster.initial_members")
	require(c.hasDialableAddress(), "cluster.advertise_address, on a joining node whose listen.peer names no host,")
	checkAddress(c.Listen.Client, "listen.client")
	checkAddress(c.Listen.Peer, "listen.peer")
	checkAddress(c.Listen.Operations, "listen.operations")
	checkAddress(c.Listen.Web, "listen.web")
	checkAddress(c.Cluster.AdvertiseAddress, "cluster.advertise_address")
	checkAddress(c.Cluster.ClientAddress, "cluster.client_address")
	for _, member := range slices.Concat(c.Cluster.InitialMembers, c.Cluster.SeedMembers, c.Cluster.AddressOverrides) {
		key := fmt.Sprintf("the address of cluster member %d", member.ID)
		require(member.Address != "", key)
		checkAddress(member.Address, key)
	}
	if c.Service.WakeWebhookURL != "" && !isHTTPURL(c.Service.WakeWebhookURL) {
		problems = append(problems, errors.New("service.wake_webhook_url is not an http or https URL")) // It may hold a secret.
	}
	problems = append(problems, c.Tracing.findProblems()...)
	problems = append(problems, c.Archive.findProblems()...)
	if len(problems) > 0 {
		return errors.Join(problems...)
	}
	if _, err := c.buildProviders(nil); err != nil {
		return fmt.Errorf("sign_in: %w", err)
	}
	return nil
}

// ListProviders returns SignIn and then the elements of AdditionalSignIn.
func (c *Config) ListProviders() []*SignInConfig {
	providers := []*SignInConfig{&c.SignIn}
	for index := range c.AdditionalSignIn {
		providers = append(providers, &c.AdditionalSignIn[index])
	}
	return providers
}

// NeedsACRChoice reports that the provider is a real one, and that RequiredACR is not set.
func (c *SignInConfig) NeedsACRChoice() bool {
	return len(c.RequiredACR) == 0 && !c.AllowDevelopmentIssuer
}

func isHTTPURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != ""
}

func (c *Config) hasDialableAddress() bool {
	host, _, _ := net.SplitHostPort(c.Listen.Peer)
	return c.Cluster.AdvertiseAddress != "" || host != "" && !net.ParseIP(host).IsUnspecified() ||
		slices.ContainsFunc(c.Cluster.InitialMembers, func(member Member) bool { return member.ID == c.NodeID })
}

// findNegativeValues returns an error for each negative number or duration in value, whose key is key.
func findNegativeValues(value reflect.Value, key string) (problems []error) {
	if value.CanInt() && value.Int() < 0 && key != "log_level" {
		return []error{fmt.Errorf("%s is %v, expected a positive value", key, value)}
	}
	if value.Kind() == reflect.Struct {
		for field, fieldValue := range value.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			problems = append(problems, findNegativeValues(fieldValue, strings.Trim(key+"."+name, "."))...)
		}
	}
	return problems
}

// GetClientAddress defaults to the host by which peers reach the node, with the port of listen.client.
func (c *Config) GetClientAddress() string {
	peerAddress := c.Listen.Peer
	for _, member := range c.Cluster.InitialMembers {
		if member.ID == c.NodeID {
			peerAddress = member.Address
		}
	}
	host, _, _ := net.SplitHostPort(cmp.Or(c.Cluster.AdvertiseAddress, peerAddress))
	_, port, _ := net.SplitHostPort(c.Listen.Client)
	return cmp.Or(c.Cluster.ClientAddress, net.JoinHostPort(host, port))
}
