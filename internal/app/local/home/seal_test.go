package home

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/internal/sync/store"
)

const words Passphrase = "tide ledger owl"

const secret = "Secretname"

func TestMain(m *testing.M) {
	workFactor = 2
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unlock(t *testing.T, dir string, passphrase Passphrase) *Home {
	t.Helper()
	h := open(t, dir)
	_, err := h.Unlock(passphrase)
	must(t, err)
	return h
}

// usedHome has no passphrase, and a secret in a file of each kind.
func usedHome(t *testing.T) string {
	dir := t.TempDir()
	must(t, Create(dir, Contents{Settings: Settings{Name: secret, Listen: ":7"}, Device: identity.NewDevice(identity.NewRecovery())}))
	h := unlock(t, dir, "")
	table, err := LoadTable[string, int](h, "contacts.json")
	must(t, errors.Join(err, table.Put(secret, 1), os.MkdirAll(h.Path(StoreDir, "mesh"), 0o700)))
	must(t, h.Key().Replace(h.Path(StoreDir, "mesh", "profile"), strings.NewReader(secret), osfile.Cached))
	for _, tree := range []string{UnsavedDir, FollowingDir} {
		must(t, atrest.Tree{Dir: h.Path(tree)}.Put(secret+"/"+secret+".md", strings.NewReader(secret)))
	}
	for _, dir := range []string{h.Path(StoreDir, "log"), h.Path(FoldersDir, "ID")} {
		log, err := store.Open(store.OS, dir)
		must(t, err)
		_, err = log.Append([]byte(secret))
		must(t, errors.Join(err, log.Close()))
	}
	return dir
}

// checkWhole reads all that usedHome wrote.
func checkWhole(t *testing.T, h *Home) {
	t.Helper()
	table, err := LoadTable[string, int](h, "contacts.json")
	must(t, err)
	profile, err := h.Key().ReadFile(h.Path(StoreDir, "mesh", "profile"))
	must(t, err)
	got := slices.AppendSeq([]string{h.Settings.Get().Name, string(profile)}, maps.Keys(table.Get()))
	for _, dir := range []string{UnsavedDir, FollowingDir} {
		tree := atrest.Tree{Dir: h.Path(dir), Key: h.Key()}
		names, err := tree.Names()
		must(t, err)
		for _, name := range names {
			file, err := tree.Open(name)
			must(t, err)
			text, err := io.ReadAll(file)
			must(t, errors.Join(err, file.Close()))
			got = append(got, string(text), strings.TrimSuffix(name, "/"+secret+".md"))
		}
	}
	for _, dir := range []string{h.Path(StoreDir, "log"), h.Path(FoldersDir, "ID")} {
		log, err := store.Open(h.LogFS(store.OS), dir)
		must(t, err)
		must(t, errors.Join(log.Replay(func(_ store.Ref, meta []byte) error {
			got = append(got, string(meta))
			return nil
		}), log.Close()))
	}
	if !slices.Equal(got, slices.Repeat([]string{secret}, 9)) || h.Settings.Get().Listen != ":7" {
		t.Fatalf("the home holds %q, and the settings %+v", got, h.Settings.Get())
	}
}

// snapshot has the content of each file, and "" for each directory.
func snapshot(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			files[name+"/"] = ""
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, name))
		files[name] = string(content)
		return err
	}))
	return files
}

func checkShowsNothing(t *testing.T, dir string) {
	t.Helper()
	for name, content := range snapshot(t, dir) {
		if strings.Contains(name+content, secret) {
			t.Errorf("%s shows the secret", name)
		}
	}
}

// interrupted builds a home as a crash between two snapshots could leave it: each file is
// old or new, and one that changes its name may be under both. Files come in no particular order.
func interrupted(t *testing.T, before, after map[string]string, random *rand.Rand) string {
	dir := t.TempDir()
	write := func(name, content string) {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	const onlyOld, both, onlyNew = 0, 1, 2
	progress := map[string]int{}
	for side, files := range []map[string]string{before, after} {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			parts := strings.SplitN(name, "/", 3)
			group := strings.Join(parts[:min(2, len(parts))], "/")
			if parts[0] == UnsavedDir {
				group = UnsavedDir
			}
			if _, drawn := progress[group]; !drawn {
				progress[group] = random.IntN(3)
			}
			// device.key changes last of all, if at all.
			if isNew := side == 1; !strings.HasSuffix(name, "/") && (name == DeviceFile && !isNew ||
				name != DeviceFile && (progress[group] == both || isNew && progress[group] == onlyNew || !isNew && progress[group] == onlyOld)) {
				write(name, files[name])
			}
		}
	}
	write(".contacts.json.123", secret) // a write that was cut short
	return dir
}

func TestSealingAndUnsealingCarryOnAfterACrash(t *testing.T) {
	dir := usedHome(t)
	for _, step := range []struct{ old, next Passphrase }{{"", words}, {words, ""}} {
		must(t, open(t, dir).SetPassphrase(step.old, step.next))
		before := snapshot(t, dir)
		checkWhole(t, unlock(t, dir, step.next))
		after := snapshot(t, dir)
		for seed := range uint64(40) {
			crashed := interrupted(t, before, after, rand.New(rand.NewPCG(seed, 0)))
			if checkWhole(t, unlock(t, crashed, step.next)); step.next != "" {
				checkShowsNothing(t, crashed)
			} else if strings.Contains(snapshot(t, crashed)[DeviceFile], atrest.KeyPrefix) {
				t.Fatal("the key outlives the passphrase")
			}
		}
	}
}

func TestANewPassphraseReplacesTheOld(t *testing.T) {
	dir := usedHome(t)
	must(t, open(t, dir).SetPassphrase("", "first"))
	must(t, unlock(t, dir, "first").SetPassphrase("first", words))
	h := open(t, dir)
	if _, err := h.Unlock("first"); client.CodeOf(err) != client.CodeForbidden {
		t.Fatalf("with the old passphrase: %v", err)
	}
	_, loading := LoadTable[string, int](h, "contacts.json")
	writing := h.Settings.Update(func(s Settings) (Settings, error) { return Settings{Name: "other"}, nil })
	if loading == nil || writing == nil {
		t.Fatalf("a home that is not unlocked loads with %v, and writes with %v", loading, writing)
	}
	h = unlock(t, dir, words)
	must(t, h.SetDevice(identity.NewDevice(identity.NewRecovery())))
	checkWhole(t, unlock(t, dir, words))
	checkShowsNothing(t, dir)
}

func TestASealedHomeWithAnOlderDeviceKeyIsLeftAlone(t *testing.T) {
	dir := usedHome(t)
	old := snapshot(t, dir)[DeviceFile]
	must(t, open(t, dir).SetPassphrase("", words))
	unlock(t, dir, words)
	must(t, os.WriteFile(filepath.Join(dir, DeviceFile), []byte(old), 0o600))
	before := snapshot(t, dir)
	if _, err := open(t, dir).Unlock(""); client.CodeOf(err) != client.CodeDamaged || !maps.Equal(before, snapshot(t, dir)) {
		t.Fatalf("Unlock: %v", err)
	}
}

func TestASealedHomeTakesInNothingThatWasPutOnItsDisk(t *testing.T) {
	plain := snapshot(t, usedHome(t))
	for name, planted := range map[string]func(sealed map[string]string) map[string]string{
		"a proxy": func(sealed map[string]string) map[string]string {
			return map[string]string{SettingsFile: strings.Replace(sealed[SettingsFile], "{", `{"proxy": "127.0.0.1:9050",`, 1)}
		},
		"plain settings": func(map[string]string) map[string]string { return only(plain, SettingsFile) },
		"plain contacts": func(map[string]string) map[string]string { return only(plain, "contacts.json") },
		"a plain log":    func(map[string]string) map[string]string { return only(plain, ".log") },
	} {
		dir := usedHome(t)
		must(t, open(t, dir).SetPassphrase("", "first"))
		must(t, unlock(t, dir, "first").SetPassphrase("first", words))
		for file, content := range planted(snapshot(t, dir)) {
			must(t, os.WriteFile(filepath.Join(dir, file), []byte(content), 0o600))
		}
		h := open(t, dir)
		_, err := h.Unlock(words)
		if err == nil {
			_, err = LoadTable[string, int](h, "contacts.json")
		}
		if err == nil {
			_, err = store.Open(h.LogFS(store.OS), h.Path(StoreDir, "log"))
		}
		if client.CodeOf(err) != client.CodeDamaged && !errors.Is(err, atrest.ErrNotSealed) {
			t.Errorf("with %s the home opens with %v", name, err)
		}
	}
}

func only(files map[string]string, suffix string) map[string]string {
	files = maps.Clone(files)
	maps.DeleteFunc(files, func(name, _ string) bool { return !strings.HasSuffix(name, suffix) })
	return files
}
