# Installs the node $1 from a tar archive on the standard input, and starts it or reloads its secrets.
# If $2 is "true", it also replaces an existing node.toml.
# "korvel cluster install" runs this as root through ssh. DESTDIR precedes each path.
set -eu
root=${DESTDIR:-}
directory=$root/etc/korvel
if [ ! -x "$root/usr/local/bin/korvel" ]; then
	echo "install the program as /usr/local/bin/korvel first" >&2
	exit 1
elif [ -e "$directory/node.toml" ] && ! grep -Eq "^ *node_id *= *$1([^0-9]|\$)" "$directory/node.toml"; then
	echo "$directory/node.toml belongs to another node than $1; nothing was changed" >&2
	exit 1
fi
id korvel >/dev/null 2>&1 || useradd --system korvel
mkdir -p "$directory"
chmod 700 "$directory"
staging=$(mktemp -d "$directory/.install.XXXXXX")
trap 'rm -rf "$staging"' EXIT
tar -x -m -f - -C "$staging"
chown korvel "$directory" "$staging"/*.pem "$staging/node.toml"
sync "$staging"/*
mv "$staging"/*.pem "$directory"
# The operator may have edited these two.
if [ ! -e "$directory/node.toml" ] || { [ "${2:-}" = true ] && ! cmp -s "$staging/node.toml" "$directory/node.toml"; }; then
	mv --backup=numbered "$staging/node.toml" "$directory"
fi
if [ ! -e "$root/etc/systemd/system/korvel.service" ]; then
	install -D -m 644 "$staging/korvel.service" "$root/etc/systemd/system/korvel.service"
	systemctl daemon-reload
	systemctl enable korvel
fi
systemctl reload-or-restart korvel
