package alias

import (
	"slices"

	"harborline/internal/identity"
)

// Keys are all the keys that an alias has had, those nearest its secret first.
type Keys []Key

// With returns the keys and one more. What is first heard of a key stands, so that
// a stolen device cannot pass its own off as another's.
func (ks Keys) With(key Key) Keys {
	if len(ks) >= maxKeys || slices.ContainsFunc(ks, func(old Key) bool { return old.Chain.Device() == key.Chain.Device() }) {
		return ks
	}
	more := append(slices.Clone(ks), key)
	slices.SortStableFunc(more, func(a, b Key) int { return byDepth(a.Chain, b.Chain) })
	return more
}

func (ks Keys) where(keep func(Key) bool) Keys {
	return slices.DeleteFunc(slices.Clone(ks), func(k Key) bool { return !keep(k) })
}

// Live returns the keys of a holder that the alias's card does not retire.
func (ks Keys) Live(holder identity.DeviceID, card identity.Card) Keys {
	return ks.where(func(k Key) bool { return len(k.Line) > 0 && k.Line[len(k.Line)-1] == holder && !card.Retired(k.Chain) })
}

// Under returns the keys of a device of the reporter's, and of those that it linked.
func (ks Keys) Under(device identity.DeviceID) Keys {
	return ks.where(func(k Key) bool { return slices.Contains(k.Line, device) })
}

// Lapsed returns the keys whose holders the reporter's card retires, and that the alias's card does not.
func (ks Keys) Lapsed(reporter, card identity.Card) Keys {
	return ks.where(func(k Key) bool {
		return !card.Retired(k.Chain) && slices.ContainsFunc(reporter.Retirements, func(r identity.Retirement) bool { return slices.Contains(k.Line, r.Device()) })
	})
}

// Chains returns the public part of the keys.
func (ks Keys) Chains() (chains []identity.Chain) {
	for _, k := range ks {
		chains = append(chains, k.Chain)
	}
	return chains
}

// Owed returns those of the reporter's devices that lack a key, and that self is to
// issue one to. That is the task of the device that linked it. One that the recovery
// key certified gets it from any, since retiring it takes that key in any case.
func (ks Keys) Owed(self identity.DeviceID, devices []identity.Chain, card identity.Card) []identity.Chain {
	return slices.DeleteFunc(slices.Clone(devices), func(holder identity.Chain) bool {
		return holder.Len() > 1 && linker(holder) != self || len(ks.Live(holder.Device(), card)) > 0
	})
}

// Topmost returns the keys that stand below none of the others. Retiring these retires them all.
func (ks Keys) Topmost() Keys {
	return ks.where(func(k Key) bool {
		return !slices.ContainsFunc(ks, func(above Key) bool { return above.Chain != k.Chain && k.Chain.Contains(above.Chain.Device()) })
	})
}

// Holder returns the reporter's device that a key was made for, or zero if the key is unknown.
func (ks Keys) Holder(key identity.Chain) (holder identity.DeviceID) {
	for _, k := range ks {
		if k.Chain == key && len(k.Line) > 0 {
			holder = k.Line[len(k.Line)-1]
		}
	}
	return holder
}
