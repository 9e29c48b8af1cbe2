#!/bin/sh
# Builds a release archive and its SHA-256 checksum, and prints the archive's path.
# Usage: [GOOS=linux GOARCH=arm64] scripts/release.sh [OUTPUT_DIRECTORY]
set -eu
repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${1:-$repository/dist}
name=korvel-$(sed -n 's/^const Version = "\(.*\)"$/\1/p' "$repository/internal/protocol/release/release.go")-$(go env GOOS)-$(go env GOARCH)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir -p "$staging_directory/$name" "$output_directory"
(
	cd "$repository"
	CGO_ENABLED=0 go build -buildvcs=true -trimpath -ldflags=-w -o "$staging_directory/$name/bin/" ./cmd/...
	cp -R README.md CHANGELOG.md CONTRIBUTING.md deploy docs workloads "$staging_directory/$name"
)
tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
(cd "$output_directory" && shasum -a 256 "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
