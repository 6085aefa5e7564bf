package locate

import "harborline/internal/content/vault"

// MayBeMissed refuses on behalf of a write whose document is not here, if it may exist all the same:
// its key has not come, or this peer's copy of the scope is not current.
func (f *Finder) MayBeMissed(in vault.Scope) error {
	if err := f.AwaitKeys(in); err != nil {
		return err
	}
	return f.unlessMissed(in, func() bool { return false })
}
