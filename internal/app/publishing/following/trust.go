package following

import (
	"slices"

	"harborline/internal/app/local/links"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/identity"
)

// A removed admin can still sign, but no honest host stores what she writes. So a signature is not enough:
//
//  1. A version that most of the link's own hosts offer is certain, and replaces whatever was taken from fewer.
//  2. Failing that, a text needs most of the hosts that offer any, and a withdrawal needs one.
//  3. An unsigned withdrawal needs most of the link's own hosts, and its serial counts for nothing.
//
// Hosts that a search has found have no say in rules 1 and 3, since any peer can claim to be one.

// trust is what a follower goes by in choosing among the offers of one document.
type trust struct {
	// Named are the hosts in the link that the user gave.
	Named []identity.DeviceID `json:"named,omitempty"`
	// Serial is that of the version that is held. Lead is how far it is past the last certain one, behind which no host can turn the clock back.
	Serial document.Serial `json:"serial"`
	Lead   document.Serial `json:"lead,omitempty"`
}

func keysOf(hosts []links.Host) (keys []identity.DeviceID) {
	for _, host := range hosts {
		keys = append(keys, host.Key)
	}
	return slices.Compact(codec.SortIDs(keys))
}

func (t trust) equal(other trust) bool {
	return t.Serial == other.Serial && t.Lead == other.Lead && slices.Equal(t.Named, other.Named)
}

func (t trust) floor() document.Serial { return t.Serial - t.Lead }

// certain applies rule 1 to the offers of one version. A link's only host overrules nobody, since it may have been replaced.
func (t trust) certain(same []offer) bool {
	return len(t.Named) > 1 && t.byMostNamed(same) && same[0].edition.Serial >= t.floor()
}

func (t trust) byMostNamed(same []offer) bool {
	named := slices.DeleteFunc(slices.Clone(same), func(o offer) bool { return !slices.Contains(t.Named, o.host) })
	return 2*len(named) > len(t.Named)
}

// agreed picks from offers, the newest first, those of the version to take.
func (t trust) agreed(offers []offer) (picked []offer) {
	signed := slices.DeleteFunc(slices.Clone(offers), func(o offer) bool { return o.edition.Unsigned })
	if unsigned := slices.DeleteFunc(slices.Clone(offers), func(o offer) bool { return !o.edition.Unsigned }); t.byMostNamed(unsigned) { // 3
		return unsigned
	}
	offers = signed
	for _, o := range offers {
		same := slices.DeleteFunc(slices.Clone(offers), func(other offer) bool { return other.edition.Digest != o.edition.Digest })
		if t.certain(same) { // 1
			return same
		} else if picked == nil && (o.edition.Deleted || 2*len(same) > len(offers)) { // 2
			picked = same
		}
	}
	return picked
}

// after returns the trust that follows from taking an agreed version, or false if that is too old.
func (t trust) after(same []offer) (trust, bool) {
	serial := same[0].edition.Serial
	if same[0].edition.Unsigned {
		return t, true
	} else if t.certain(same) {
		return trust{t.Named, serial, 0}, true
	}
	return trust{t.Named, serial, serial - t.floor()}, serial >= t.Serial
}
