package deployment

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"text/template"

	"korvel.example/korvel/deploy"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
)

var realmPattern = regexp.MustCompile(`/realms/([^/]+)$`)

// ApplyKeycloakDefaults sets the unset keys of config to those of the realm that WriteKeycloakRealm writes.
func ApplyKeycloakDefaults(config *node.SignInConfig) error {
	if !realmPattern.MatchString(config.IssuerURL) {
		return fmt.Errorf("--issuer-url is %q, expected Keycloak's form https://HOST/realms/REALM", config.IssuerURL)
	}
	config.ClientID, config.UserClaim = cmp.Or(config.ClientID, "korvel"), cmp.Or(config.UserClaim, "preferred_username")
	config.AdministratorValue = cmp.Or(config.AdministratorValue, "help-desk")
	if len(config.RequiredACR) == 0 {
		config.RequiredACR = []string{"mfa"}
	}
	return nil
}

// WriteKeycloakRealm writes a realm for Keycloak's import, with the client of config and the consoles of hosts.
// The file is REALM-realm.json, because Keycloak's --import-realm refuses another name before that suffix.
func (d Directory) WriteKeycloakRealm(hosts []Host, config node.SignInConfig) (path string, _ error) {
	name := realmPattern.FindStringSubmatch(config.IssuerURL)[1]
	redirectURLs, levels := []string{"http://127.0.0.1/callback"}, map[string]int{}
	for _, host := range hosts {
		redirectURLs = append(redirectURLs, "https://"+host.formatAddress(host.Name, 2)+"/")
	}
	for _, level := range config.RequiredACR {
		if level != signin.AnyACR {
			levels[level] = 2
		}
	}
	encodedLevels, _ := encodeJSON(levels) // A map of strings encodes.
	realm, err := executeTemplate(deploy.KeycloakTemplate, map[string]any{
		"Realm": name, "ClientID": config.ClientID,
		"AdministratorGroup": config.AdministratorValue, "RedirectURLs": redirectURLs, "Levels": encodedLevels,
	})
	if err != nil {
		return "", err
	}
	path = d.joinPath(name + "-realm.json")
	return path, os.WriteFile(path, realm, 0o600)
}

func encodeJSON(value any) (string, error) {
	encoded, err := json.Marshal(value)
	return string(encoded), err
}

// executeTemplate provides the function json, whose result is also valid YAML.
func executeTemplate(text string, data any) ([]byte, error) {
	var output bytes.Buffer
	err := template.Must(template.New("").Funcs(template.FuncMap{"json": encodeJSON}).Parse(text)).Execute(&output, data)
	return output.Bytes(), err
}
