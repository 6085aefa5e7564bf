package budget_test

import (
	"testing"

	"harborline/internal/app/local/budget"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

func TestTheBudgetIsTheLesserOfTheSettingAndTheDisk(t *testing.T) {
	log, err := store.Open(store.OS, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = log.Close() }()
	node, err := replicate.Open(replicate.Config{Device: identity.NewDevice(identity.NewRecovery()), Store: log})
	if err != nil {
		t.Fatal(err)
	}
	const unknown, mb = -1, 1 << 20
	for _, c := range []struct{ chosen, free, want int64 }{
		{0, unknown, 0}, {500 * mb, unknown, 500 * mb}, {500 * mb, 9000 * mb, 500 * mb},
		{0, 9000 * mb, 8936 * mb}, {500 * mb, 100 * mb, 90 * mb}, {0, 0, 1},
	} {
		keeper := budget.Keeper{Node: node, Chosen: func() int64 { return c.chosen }, Free: func() (int64, bool) { return c.free, c.free != unknown }}
		if keeper.Update(); node.Budget.Status().Limit != c.want {
			t.Errorf("%+v gives %d", c, node.Budget.Status().Limit)
		}
	}
}
