# Sourced by the checks that need Debian's packages.

apt_get() {
	local as_root=()
	[ "$(id -u)" = 0 ] || as_root=(sudo)
	# Stages run side by side, and apt-get fails if another holds its lists.
	flock "${TMPDIR:-/tmp}/harborline-apt.lock" "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq "$@"
}

needs() { # PACKAGE PROGRAM [OTHER PACKAGE...]
	command -v "$2" >/dev/null && return
	apt_get update
	apt_get install -y --no-install-recommends "$1" "${@:3}"
}
