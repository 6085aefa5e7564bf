package publishing

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"strings"

	"harborline/internal/app/lookup/publication"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An intent's name has a short keyed hash, a mark, of its text and of each write in it. So damage to the text shows,
// and the writes can then be picked out among the public documents. Without the device's secret a name tells nothing.

const (
	// markLength is in characters, of five bits each.
	markLength = 8
	// pieceLength is how much of a name one file bears. Some filesystems take only 143 bytes, and a temporary name is longer.
	pieceLength = 12 * markLength
	// sequelSign parts the ID of an intent, which is how its name starts, from a later piece of that name.
	sequelSign = "+"
)

// marker is the key of the marks.
type marker []byte

func (s *Service) marker() marker { return s.Catalog.Device.Marshal() }

func (m marker) mark(of any) string {
	mac := hmac.New(sha256.New, m)
	_ = json.NewEncoder(mac).Encode(of) // Bytes and IDs always have a JSON form.
	return base32.StdEncoding.EncodeToString(mac.Sum(nil))[:markLength]
}

func (m marker) isIn(name string, of any) bool { return strings.Contains(name, m.mark(of)) }

// name returns a new name for an intent.
func (m marker) name(text []byte, all []intended) string {
	name := rand.Text()[:markLength] + m.mark(text)
	for _, w := range all {
		if name += m.mark(w.outline()); w.Before != nil && !m.isIn(name, w.Before.Source) {
			name += m.mark(w.Before.Source)
		}
	}
	return name
}

// fileNames spreads an intent's name over its own file and as many sequels as it takes.
func fileNames(name string) []string {
	names := []string{name[:min(pieceLength, len(name))]}
	for at := pieceLength; at < len(name); at += pieceLength {
		names = append(names, name[:markLength]+sequelSign+name[at:min(at+pieceLength, len(name))])
	}
	return names
}

// byIntent groups the names of files. Each intent's own comes first, and is "" if a crash has left only sequels.
func byIntent(names []string) map[string][]string {
	groups := map[string][]string{}
	for _, name := range names {
		id := name[:min(markLength, len(name))]
		if groups[id] == nil {
			groups[id] = []string{""}
		}
		if strings.Contains(name, sequelSign) {
			groups[id] = append(groups[id], name)
		} else {
			groups[id][0] = name
		}
	}
	return groups
}

// outline is as much of a write as can be found again once it is made.
func (w intended) outline() intended {
	if len(w.Parents) == 0 {
		return intended{Doc: vault.Doc{Scope: w.Doc.Scope}, Path: w.Path}
	}
	if w.Path = ""; w.Before != nil {
		w.Before = &publication.Link{Original: w.Before.Original}
	}
	return w
}

// namedBy returns the current public versions that an intent's name has marks of.
func (s *Service) namedBy(name string) (all []intended) {
	marker, register := s.marker(), s.Publications()
	for _, space := range s.Node.Spaces() {
		listing, _ := s.Vault.List(publication.ScopeOf(space)) // Nothing can be undone in a space that is lost.
		for _, e := range listing.Entries {
			w := intended{Doc: vault.Doc{Scope: e.Scope, Resource: e.Resource}, Path: e.Path, Parents: e.Parents}
			guesses := []*publication.Link{nil, linkBefore(register, vault.Write{Resource: e.Resource})}
			for _, link := range register.LinksTo(e.Resource) {
				guesses = append(guesses, &link)
			}
			for _, w.Before = range guesses {
				if marker.isIn(name, w.outline()) {
					if w.Before != nil { // An update has written its own source over that.
						w.Before.Source = s.sourceNamedBy(name, w.Before.Original)
					}
					all = append(all, w)
					break
				}
			}
		}
	}
	return all
}

// sourceNamedBy returns the version of an original that a name has the mark of, or zero if that is gone.
func (s *Service) sourceNamedBy(name string, original vault.Doc) item.ID {
	marker := s.marker()
	for _, version := range s.Node.Reader.History(original.Scope.Space, original.Resource) {
		if marker.isIn(name, version.ID) {
			return version.ID
		}
	}
	return item.ID{}
}
