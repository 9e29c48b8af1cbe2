package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/gateway"
)

const maxConfigBytes = 1 << 20

// Config is a node's configuration file. docs/configuration.md describes each key. A zero number or
// duration selects the default.
type Config struct {
	NodeID           shard.NodeID `toml:"node_id"`
	Zone             string       `toml:"zone,omitempty"`
	GatewayOnly      bool         `toml:"gateway_only,omitempty"`
	DataDirectory    string       `toml:"data_directory,omitempty"`
	RuntimeDirectory string       `toml:"runtime_directory,omitempty"`
	LedgerDirectory  string       `toml:"ledger_directory,omitempty"`
	SecretsDirectory string       `toml:"secrets_directory,omitempty"`
	WatchSecrets     bool         `toml:"watch_secrets,omitempty"`
	LogLevel         slog.Level   `toml:"log_level,omitempty"`

	Listen  ListenConfig   `toml:"listen"`
	TLS     TLSConfig      `toml:"tls,omitempty"`
	SignIn  SignInConfig   `toml:"sign_in"`
	Service ServiceConfig  `toml:"service,omitempty"`
	Limits  gateway.Limits `toml:"limits,omitempty"`
	Quotas  QuotaConfig    `toml:"quotas,omitempty"`
	Storage StorageConfig  `toml:"storage,omitempty"`
	Archive ArchiveConfig  `toml:"archive,omitempty"`
	Tracing TracingConfig  `toml:"tracing,omitempty"`
	Cluster ClusterConfig  `toml:"cluster"`

	AdditionalSignIn []SignInConfig   `toml:"additional_sign_in,omitempty"`
	Partners         account.Partners `toml:"partners,omitempty"`
}

// GetLedgerDirectory returns LedgerDirectory or its default, which is beside the data directory.
func (c *Config) GetLedgerDirectory() string {
	return cmp.Or(c.LedgerDirectory, filepath.Clean(c.DataDirectory)+"-ledger")
}

// ListenConfig holds HOST:PORT addresses. Only Client and Peer are required.
type ListenConfig struct {
	Client     string `toml:"client"`
	Peer       string `toml:"peer"`
	Operations string `toml:"operations,omitempty"`
	Web        string `toml:"web,omitempty"`
}

// TLSConfig names a certificate to show to clients instead of the node certificate.
type TLSConfig struct {
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
}

// SignInConfig is the file form of signin.Config.
type SignInConfig struct {
	IssuerURL              string   `toml:"issuer_url"`
	ClientID               string   `toml:"client_id"`
	ClientSecret           string   `toml:"client_secret,omitempty"`
	UserClaim              string   `toml:"user_claim,omitempty"`
	SubjectClaim           string   `toml:"subject_claim,omitempty"`
	Organization           string   `toml:"organization,omitempty"`
	OrganizationClaim      string   `toml:"organization_claim,omitempty"`
	RequiredACR            []string `toml:"required_acr,omitempty"`
	ACRClaim               string   `toml:"acr_claim,omitempty"`
	BindingVersion         int      `toml:"binding_version,omitempty"`
	MaxAge                 Duration `toml:"max_age,omitempty"`
	AdministratorClaim     string   `toml:"administrator_claim,omitempty"`
	AdministratorValue     string   `toml:"administrator_value,omitempty"`
	AllowDevelopmentIssuer bool     `toml:"allow_development_issuer,omitempty"`
}

// ServiceConfig holds the policies of the account and group services.
type ServiceConfig struct {
	EvictionDelay  Duration `toml:"eviction_delay,omitempty"`
	SiblingTimeout Duration `toml:"sibling_timeout,omitempty"`
	Retention      Duration `toml:"retention,omitempty"`
	MaxPushDelay   Duration `toml:"max_push_delay,omitempty"`
	WakeWebhookURL string   `toml:"wake_webhook_url,omitempty"`
	WakeInterval   Duration `toml:"wake_interval,omitempty"`
}

// StorageConfig holds the sizes of a data node's caches and logs.
type StorageConfig struct {
	GroupCacheBytes        int `toml:"group_cache_bytes,omitempty"`
	BlockCacheBytes        int `toml:"block_cache_bytes,omitempty"`
	MemTableBytes          int `toml:"memtable_bytes,omitempty"`
	LogRetentionBytes      int `toml:"log_retention_bytes,omitempty"`
	SnapshotBytesPerSecond int `toml:"snapshot_bytes_per_second,omitempty"`
	MinFreeDiskBytes       int `toml:"min_free_disk_bytes,omitempty"`

	SegmentAge Duration `toml:"segment_age,omitempty"`
}

// ClusterConfig is the file form of cluster.Config.
type ClusterConfig struct {
	AdvertiseAddress  string   `toml:"advertise_address,omitempty"`
	ClientAddress     string   `toml:"client_address,omitempty"`
	AccountShards     int      `toml:"account_shards,omitempty"`
	GroupShards       int      `toml:"group_shards,omitempty"`
	ReplicationFactor int      `toml:"replication_factor,omitempty"`
	DeadNodeTimeout   Duration `toml:"dead_node_timeout,omitempty"`
	InitialMembers    []Member `toml:"initial_members"`
	SeedMembers       []Member `toml:"seed_members,omitempty"`
	AddressOverrides  []Member `toml:"address_overrides,omitempty"`
}

// Member is the file form of cluster.Member.
type Member struct {
	ID      shard.NodeID `toml:"id"`
	Address string       `toml:"address"`
	Zone    string       `toml:"zone,omitempty"`
}

// Duration is a time.Duration that is written with a unit, such as "10m". It is a struct so that
// the decoder refuses a bare number.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// ReadConfig reads and validates a configuration file. Its paths stay as they are written.
func ReadConfig(path string) (*Config, error) {
	config, err := ParseConfig(path)
	if err != nil {
		return nil, err
	}
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// ParseConfig is ReadConfig without Validate.
func ParseConfig(path string) (*Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	config, err := decodeConfig(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// LoadConfig reads and validates a configuration file, and resolves its relative paths against the
// file's directory.
func LoadConfig(path string) (*Config, error) {
	config, err := ReadConfig(path)
	if err != nil {
		return nil, err
	}
	config.SecretsDirectory = filepath.Clean(config.SecretsDirectory)
	for _, field := range []*string{&config.DataDirectory, &config.RuntimeDirectory, &config.LedgerDirectory, &config.SecretsDirectory,
		&config.TLS.CertificateFile, &config.TLS.KeyFile, &config.Archive.Directory, &config.Archive.CAFile} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return config, nil
}

func decodeConfig(input io.Reader) (*Config, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxConfigBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxConfigBytes {
		return nil, fmt.Errorf("the file exceeds %d bytes", maxConfigBytes)
	}
	config := &Config{}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(config)
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		// The decoder's excerpt of the file is omitted, because an adjacent line may hold a secret.
		line, column := decodeError.Position()
		location := fmt.Sprintf("line %d, column %d", line, column)
		if key := decodeError.Key(); len(key) > 0 {
			location += fmt.Sprintf(", key %q", strings.Join(key, "."))
		}
		return nil, fmt.Errorf("%s: %w", location, decodeError)
	}
	if err != nil {
		return nil, err
	}
	return config, nil
}

// Save validates the configuration and writes it to path.
func (c *Config) Save(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(path, text)
}
