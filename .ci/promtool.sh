# Sourced after debian.sh by the checks that need promtool. It unpacks the package into $work, because installing it starts a server.

if ! command -v promtool >/dev/null; then
	apt_get update
	(cd "$work" && apt-get -qq download prometheus && dpkg-deb -x prometheus_*.deb prometheus)
	PATH+=:$work/prometheus/usr/bin
fi
