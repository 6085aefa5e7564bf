package home

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/schema"
)

// sealedHome is [usedHome] under a passphrase, with mail and a list of members too.
func sealedHome(t *testing.T) *Home {
	dir := usedHome(t)
	must(t, open(t, dir).SetPassphrase("", words))
	h := unlock(t, dir, words)
	for _, top := range []string{OutboxDir, NetworkDir} {
		must(t, h.Files().WriteFile(h.Path(top, "file"), []byte(secret), osfile.Cached))
	}
	return h
}

// flip damages the one file that fits a pattern, at so many hundredths of its length.
func flip(t *testing.T, pattern string, percent int) (path string, mend func()) {
	t.Helper()
	found, err := filepath.Glob(pattern)
	must(t, err)
	sound, err := os.ReadFile(found[0])
	must(t, err)
	text := bytes.Clone(sound)
	text[(len(text)-1)*percent/100] ^= 1
	must(t, os.WriteFile(found[0], text, 0o600))
	return found[0], func() { must(t, os.WriteFile(found[0], sound, 0o600)) }
}

func wantNamed(t *testing.T, err error, path string) {
	t.Helper()
	if schema.CodeOf(err) != schema.CodeDamaged || !strings.Contains(err.Error(), path) {
		t.Fatalf("with %s damaged, it gives %v", path, err)
	}
}

var onlyCopies = []string{"contacts.json", OutboxDir + "/*", NetworkDir + "/*", UnsavedDir + "/*"}

func TestAPassphraseStaysWhileAnOnlyCopyIsDamaged(t *testing.T) {
	h := sealedHome(t)
	for _, pattern := range onlyCopies {
		for _, percent := range []int{0, 50, 100} {
			path, mend := flip(t, h.Path(pattern), percent)
			wantNamed(t, h.SetPassphrase(words, ""), path)
			if mend(); !h.Protected() {
				t.Fatal("the passphrase has gone")
			}
		}
	}
	must(t, h.SetPassphrase(words, ""))
	checkWhole(t, unlock(t, h.Dir(), ""))
}

func TestTheKeyOutlastsDamageThatComesWhileAPassphraseIsRemoved(t *testing.T) {
	h := sealedHome(t)
	must(t, h.SetPassphrase(words, ""))
	for _, pattern := range onlyCopies {
		path, mend := flip(t, h.Path(pattern), 100)
		_, err := open(t, h.Dir()).Unlock("")
		wantNamed(t, err, path)
		mend()
	}
	checkWhole(t, unlock(t, h.Dir(), ""))
}

func TestDamageToWhatCanBeFetchedAgainDoesNotKeepAPassphrase(t *testing.T) {
	for _, percent := range []int{0, 50, 100} {
		h := sealedHome(t)
		flip(t, h.Path(StoreDir, "mesh", "profile"), percent)
		flip(t, h.Path(FollowingDir, "*"), percent)
		must(t, h.SetPassphrase(words, ""))
		if unlock(t, h.Dir(), "").Sealed() {
			t.Error("it is still sealed")
		}
	}
}

func TestAFileWhoseStartIsDamagedWhileAPassphraseIsRemovedDoesNotPassForPlain(t *testing.T) {
	h := sealedHome(t)
	must(t, h.SetPassphrase(words, ""))
	refused := func() {
		t.Helper()
		for _, pattern := range []string{"contacts.json", OutboxDir + "/*"} {
			path, mend := flip(t, h.Path(pattern), 0)
			_, err := open(t, h.Dir()).Unlock("")
			wantNamed(t, err, path)
			mend()
		}
	}
	refused()

	// A crash has stopped the rewriting, with one file done and a part of the next.
	must(t, h.Key().Convert(h.Path(NetworkDir, "file"), atrest.Plain))
	must(t, os.WriteFile(h.Path(NetworkDir, ".next.1"), []byte("half"), 0o600))
	refused()
	checkWhole(t, unlock(t, h.Dir(), ""))
}
