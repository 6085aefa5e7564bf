package comments

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/schema"
)

// Mentionable lists the people whom a comment in a scope can mention.
func (s *Service) Mentionable(scope string) ([]schema.Mentionable, error) {
	in, err := s.Names.PermittedScope(scope)
	if err != nil {
		return nil, err
	}
	people, err := s.mentionable(in)
	out := []schema.Mentionable{}
	for person, name := range people {
		out = append(out, schema.Mentionable{Person: person.String(), Name: name})
	}
	slices.SortFunc(out, func(a, b schema.Mentionable) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Person, b.Person))
	})
	return out, err
}

// mentionable leaves out those who read a scope only through a group, even for its own members. A mention would tell every other reader of them.
func (s *Service) mentionable(in vault.Scope) (map[identity.PersonID]string, error) {
	names := s.Names.In(in.Space)
	return catalog.InGraph(s.Node, in.Space, func(g *authority.Graph) (map[identity.PersonID]string, error) {
		people := map[identity.PersonID]string{}
		for _, access := range s.Catalog.ViewOf(g).WhoDirectly(g, in.ID) {
			if access.Level >= authority.Read {
				people[access.Person] = names.Of(access.Person.String())
			}
		}
		return people, nil
	})
}

// mentionsIn returns the people whom a text names after an @, and the words after any other @ that begins a word.
func mentionsIn(text string, people map[identity.PersonID]string) (found []identity.PersonID, unknown []string) {
	for _, at := range occurrences(text, "@") {
		before, _ := utf8.DecodeLastRuneInString(text[:at])
		rest := text[at+1:]
		if inWord(before) { // a mail address
			continue
		} else if named := namedAt(rest, people); len(named) == 1 {
			found = append(found, named[0])
		} else if word := firstWord(rest); word != "" {
			unknown = append(unknown, word)
		}
	}
	return codec.SortIDs(found), unknown
}

// namedAt returns those with the longest name, or start of an ID, that begins a text.
func namedAt(text string, people map[identity.PersonID]string) (named []identity.PersonID) {
	longest, word := 1, firstWord(text)
	for person, name := range people {
		if len(input.WithPrefix([]identity.PersonID{person}, word)) > 0 {
			name = word
		}
		if len(name) < longest || len(name) > len(text) || !strings.EqualFold(name, text[:len(name)]) || firstWord(text[len(name):]) != "" {
			continue
		} else if len(name) > longest {
			longest, named = len(name), nil
		}
		named = append(named, person)
	}
	return named
}

func inWord(r rune) bool { return unicode.In(r, unicode.Letter, unicode.Number, unicode.Mark) }

func firstWord(text string) string { return text[:len(text)-len(strings.TrimLeftFunc(text, inWord))] }
