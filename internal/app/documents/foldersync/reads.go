package foldersync

import "harborline/internal/content/vault"

// A pass is a round in the sense of [vault.WatchReads]. Once the result of a read is unknown, it writes no
// further version, and the files that it has yet to send are tried again.

// watchReads begins a round. A save is compared with the documents of the other folders too.
func (f *folder) watchReads() {
	f.forgetIfOverlooked()
	vaults := []*vault.Vault{f.vault()}
	for _, other := range f.siblings() {
		vaults = append(vaults, other.vault())
	}
	vault.NextRound(f.ctx, vaults...)
}

// forgetIfOverlooked drops what may have been worked out from a read that failed, so that no later round trusts it.
func (f *folder) forgetIfOverlooked() {
	if vault.Overlooked(f.ctx) == nil {
		return
	}
	if f.histories.Forget(); f.view != nil {
		f.past = nil
	}
}
