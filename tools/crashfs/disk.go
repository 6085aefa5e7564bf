package crashfs

import (
	"os"

	"harborline/internal/sync/store"
)

// DropUnsynced turns the kill of a process into a power cut, for one store that
// it had open on store.OS: every entry that no Sync had covered is cut off. It
// returns the last Ref that was synced. Call it once the process has exited.
func DropUnsynced(dir string) (store.Ref, error) {
	found, err := store.Inspect(store.OS, dir)
	if err != nil {
		return 0, err
	}
	for _, tail := range found.Unsynced {
		if err := os.Truncate(tail.Path, tail.From); err != nil {
			return 0, err
		}
	}
	return found.Durable, nil
}
