// Package release says which release a program is, and which others it works with.
// docs/reference/upgrades.md has the rules for changing a format.
package release

import (
	"cmp"
	"fmt"
	"strings"

	"golang.org/x/mod/semver"

	"harborline/internal/authority"
	"harborline/internal/base/lazyre"
)

// Level numbers the forms of the messages between peers. It rises with each addition that a peer may not skip.
type Level uint16

// A release reads a level before any release writes it, so that neighbouring releases work together.
const (
	Reads  Level = 1
	Writes Level = 1
)

// StartsRules is the rule set that an owner's device starts in its spaces. If it follows
// [authority.LatestRules] by one release, neighbouring releases never park a space.
const StartsRules = authority.BaseRules

// source is the newest entry of the changelog, with "+dev" while there are changes after it.
const source = "0.8.0"

// stamped is set by packaging/build.
var stamped string

// Version returns this program's version.
func Version() string { return cmp.Or(stamped, source) }

// Info is what a peer says about its program when it connects.
type Info struct {
	Reads, Writes Level
	// Rules is the latest rule set that it knows.
	Rules uint64
	// Version is empty if the peer does not say.
	Version string
}

// This returns what this program says.
func This() Info {
	return Info{Reads: Reads, Writes: Writes, Rules: authority.LatestRules, Version: Shared(Version())}
}

// Shared returns one version for all the builds between two releases, since a commit would set a device apart.
func Shared(version string) string {
	if number, _, between := strings.Cut(version, "+"); between {
		return number + "+dev"
	}
	return version
}

// Compare orders versions. A build between two releases equals the earlier, and what is no version comes before all.
func Compare(a, b string) int { return semver.Compare(semantic(a), semantic(b)) }

// IsLater reports whether a is known to come after b. Nothing is, if b has no place in the order.
func IsLater(a, b string) bool { return semver.IsValid(semantic(b)) && Compare(a, b) > 0 }

// semantic also takes Debian's form of a candidate, such as 0.9.0~rc1.
func semantic(version string) string { return "v" + strings.ReplaceAll(version, "~", "-") }

// Unnamed returns it without the version, for a connection that must tell as little as it can.
func (i Info) Unnamed() Info {
	i.Version = ""
	return i
}

// WorksWith reports whether each of two peers reads what the other writes.
func (i Info) WorksWith(other Info) bool { return i.Reads >= other.Writes && other.Reads >= i.Writes }

// String returns the words that Parse reads. Their order is frozen, and a later release may add more.
func (i Info) String() string {
	return fmt.Sprintf("%d %d %d %s", i.Reads, i.Writes, i.Rules, cmp.Or(i.Version, "-"))
}

var versionForm = lazyre.New(`^[0-9][0-9A-Za-z.+~-]{0,63}$`)

// IsVersion reports whether a text has the form of a version, and so is safe to show.
func IsVersion(text string) bool { return versionForm.MatchString(text) }

// Parse reads what another peer said. Anything else gives the zero Info, which works with no release.
func Parse(text string) (i Info) {
	if _, err := fmt.Sscanf(text, "%d %d %d %s", &i.Reads, &i.Writes, &i.Rules, &i.Version); err != nil {
		return Info{}
	}
	if !IsVersion(i.Version) {
		i.Version = ""
	}
	return i
}
