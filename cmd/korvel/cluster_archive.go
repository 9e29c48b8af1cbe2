package main

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"korvel.example/korvel/internal/service/node"
)

const archiveUsage = "`location` of the archive: https://HOST/BUCKET[/PREFIX] of an S3-compatible store, " +
	"or a directory that all data nodes share (required, unless all nodes are on this machine)"

// parseArchiveLocation takes a store's credentials from the environment, where other users cannot list them.
func parseArchiveLocation(location string) (node.ArchiveConfig, error) {
	if location == "" || filepath.IsAbs(location) {
		return node.ArchiveConfig{Directory: location}, nil
	}
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.User != nil || parsed.RawQuery != "" {
		return node.ArchiveConfig{}, errors.New("--archive must be an absolute path, or https://HOST/BUCKET[/PREFIX] without credentials")
	}
	config := node.ArchiveConfig{
		Endpoint: parsed.Scheme + "://" + parsed.Host, Region: os.Getenv("AWS_REGION"),
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}
	config.Bucket, config.Prefix, _ = strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if config.Bucket == "" {
		return config, fmt.Errorf("--archive %s names no bucket, expected https://HOST/BUCKET[/PREFIX]", location)
	} else if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return config, fmt.Errorf("--archive %s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment", location)
	}
	return config, nil
}
