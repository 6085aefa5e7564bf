package preload

import (
	"maps"
	"path/filepath"
	"testing"

	"harborline/internal/sync/item"
	"harborline/load/check"
	"harborline/load/plan"
	"harborline/load/workload"
)

func TestEveryMachineSealsTheSameBytes(t *testing.T) {
	w, err := workload.Load("../../workloads/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	var loaded []map[plan.WriteID]*item.Item
	for machine := range 2 {
		p, dir := plan.New(w), t.TempDir()
		journal, err := check.OpenJournal(filepath.Join(dir, "history"))
		if err != nil {
			t.Fatal(err)
		}
		defer journal.Close()
		versions, err := Load(t.Context(), p, journal, []Peer{{ID: p.Hosts(0)[machine], Home: dir, Spaces: []plan.SpaceID{0}}})
		if err != nil {
			t.Fatal(err)
		}
		loaded = append(loaded, versions)
	}
	if len(loaded[0]) == 0 || !maps.EqualFunc(loaded[0], loaded[1], func(a, b *item.Item) bool { return a.ID == b.ID }) {
		t.Errorf("two hosts loaded %d and %d versions, which should be the same ones", len(loaded[0]), len(loaded[1]))
	}
}
