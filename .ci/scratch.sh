# Sourced by .ci/runner.sh and .ci/branch: bounds what a run leaves on the disk.

free_gb() { df -Pk "${TMPDIR:-/tmp}" | awk 'NR == 2 { print int($4 / 1048576) }'; }

# Without this, each checkout has entries of its own in Go's build cache.
GOFLAGS="$(go env GOFLAGS) -trimpath"
export GOFLAGS

echo "$(free_gb) GB of disk are free at the start"
if [ -n "${CI:-}" ] && [ "$(free_gb)" -lt 40 ]; then
	go clean -cache
	echo "$(free_gb) GB are free without Go's build cache"
fi

# The name is short, since the tests' sockets are in it, and a socket's path has at most 107 bytes.
scratch=$(mktemp -d "${TMPDIR:-/tmp}/XXX")
chmod 1777 "$scratch" # Some tests run a peer as another user.
remove_scratch() {
	local before
	before=$(free_gb)
	export TMPDIR=${scratch%/*}
	rm -rf "$scratch" || true
	echo "$(free_gb) GB of disk are free at the end, and $before were before the run's temporary folder was removed"
}
trap remove_scratch EXIT
export TMPDIR=$scratch
