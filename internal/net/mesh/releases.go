package mesh

// maxReleases bounds the versions that DevicesByRelease tells apart.
const maxReleases = 64

// DevicesByRelease counts the devices that have this peer as their first home, by their version. It is "" for those that do not say.
func (m *Mesh) DevicesByRelease() map[string]int {
	counts, o := map[string]int{}, m.office
	if o == nil {
		return counts
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, b := range o.boxes {
		for _, s := range b.residents {
			version := s.conn.Release().Version
			if counts[version] == 0 && len(counts) >= maxReleases {
				version = ""
			}
			if s.counted {
				counts[version]++
			}
		}
	}
	return counts
}
