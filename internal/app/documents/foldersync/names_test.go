package foldersync

import (
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

func TestEverySpellingOfARepositoryIsLeftOut(t *testing.T) {
	for name, want := range map[string]bool{
		"a/.git/config": true, ".GIT": true, ".g\u200cit/hooks/x": true, "GIT~1/config": true, ".git./config": true,
		".gitignore": false, "git/notes": false,
	} {
		if InRepository(name) != want || ignored(name) != want {
			t.Errorf("%q: want %v", name, want)
		}
	}
}

func TestWordsLockNames(t *testing.T) {
	for base, lock := range map[string]string{"ab.docx": "~$ab.docx", "seven77.docx": "~$even77.docx", "Document.docx": "~$cument.docx", "Document.xlsx": "~$Document.xlsx"} {
		if !slices.Contains(lockNames(base), lock) || !ignored(lock) || ignored(base) {
			t.Errorf("%s: got %q, want %q", base, lockNames(base), lock)
		}
	}
}

func namesOf(n naming, docs []listed) map[item.ResourceID]string {
	c, names := newCatalog(n), map[item.ResourceID]string{}
	// Names are read only when the catalog says that they may have changed, as a folder does.
	for _, doc := range docs {
		touched := set[item.ResourceID]{}
		c.set(doc.resource, &doc, touched.add)
		for resource := range touched {
			names[resource] = c.name(c.docs[resource])
		}
	}
	return names
}

// Whatever paths others choose, each document gets a name of its own inside the
// folder, or none, and the order in which they arrive does not matter.
func FuzzNames(f *testing.F) {
	f.Add("a|A|a|a/b|A/b|caf\u00e9|cafe\u0301|.git/x|x/.Harborline-folder|stra\u00dfe|STRASSE", uint64(1))
	f.Fuzz(func(t *testing.T, paths string, seed uint64) {
		var docs []listed
		for path := range strings.SplitSeq(paths, "|") {
			if document.CheckPath(path) == nil && !strings.Contains(path, "(conflict") {
				docs = append(docs, listed{resource: item.ResourceID(sumOf([]byte(path), []byte{byte(len(docs)), byte(len(docs) >> 8)})), path: path})
			}
		}
		for _, n := range []naming{{}, {FoldsCase: true}, loosest} {
			names, taken, dirs := namesOf(n, docs), set[key]{}, tally{}
			for _, name := range names {
				if name == "" {
					continue
				}
				if taken.has(n.key(name)) || !filepath.IsLocal(name) || strings.Contains("/"+strings.ToLower(name), "/"+reserved) {
					t.Fatalf("%+v: %q is taken or out of bounds", n, name)
				}
				taken.add(n.key(name))
				dirs.count(n.key(name), 1, nil)
			}
			for k := range taken {
				if dirs[k] > 0 {
					t.Fatalf("%+v: %q is a file and a directory", n, k)
				}
			}
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(docs), func(i, j int) { docs[i], docs[j] = docs[j], docs[i] })
			if again := namesOf(n, docs); !maps.Equal(again, names) {
				t.Fatalf("%+v: in another order %q, not %q", n, slices.Sorted(maps.Values(again)), slices.Sorted(maps.Values(names)))
			}
		}
	})
}

func TestFoldingFollowsTheFilesystem(t *testing.T) {
	ntfs := naming{FoldsCase: true}
	for _, c := range []struct {
		a, b         string
		onNTFS, apfs bool
	}{{"Maße", "Masse", false, true}, {"ﬁn", "fin", false, true}, {"Über", "üBER", true, true}, {"kır", "kir", false, false}, {"Éa", "éA", true, true}} {
		if got := ntfs.key(c.a) == ntfs.key(c.b); got != c.onNTFS || loosest.key(c.a) == loosest.key(c.b) != c.apfs {
			t.Errorf("%+v: alike on NTFS: %v", c, got)
		}
	}
}
