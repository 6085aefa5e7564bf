package health

import (
	"cmp"
	"maps"
	"slices"

	"harborline/internal/net/release"
	"harborline/schema"
)

// releases counts community peers and devices by version. One that is unknown is "".
type releases map[string]schema.ReleaseCount

func (all releases) add(version string, peers, devices int) {
	if !release.IsVersion(version) {
		version = ""
	}
	version = release.Shared(version)
	sum := all[version]
	all[version] = schema.ReleaseCount{Version: version, Peers: sum.Peers + peers, Devices: sum.Devices + devices}
}

func (all releases) latestFirst() []schema.ReleaseCount {
	return slices.SortedFunc(maps.Values(all), func(a, b schema.ReleaseCount) int {
		return cmp.Or(release.Compare(b.Version, a.Version), cmp.Compare(b.Version, a.Version))
	})
}
