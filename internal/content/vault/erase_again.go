package vault

import (
	"errors"
	"slices"

	"harborline/internal/sync/item"
)

// RepeatErasures signs the orders of some erasures with this device's key, unless that has signed them.
// It passes over those that are gone or no longer allowed. Orders that were joint are so again.
func (v *Vault) RepeatErasures(erasures map[item.ID]Scope) error {
	r := repeater{orders: map[item.ID]repeated{}}
	var led []item.ID
	for id, in := range erasures {
		if it, err := v.ErasureItem(in, id); r.passes(err) && it.Author != v.me {
			if order, err := item.ParseOrder(it.Sealed); r.passes(err) {
				r.orders[id], led = repeated{order, in, slices.Clone(it.Needs)}, slices.Concat(led, order.Rest, order.Leads)
			}
		}
	}
	for id := range r.orders {
		if !slices.Contains(led, id) {
			r.sign(v, []item.ID{id}, false)
		}
	}
	return r.failed
}

type repeater struct {
	orders map[item.ID]repeated
	failed error
}

type repeated struct {
	item.Order
	in      Scope
	salvage []item.ID
}

func (r *repeater) passes(err error) bool {
	if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrForbidden) {
		r.failed = errors.Join(r.failed, err)
	}
	return err == nil
}

// sign repeats some orders, each after those that it leads, and returns their new IDs.
func (r *repeater) sign(v *Vault, ids []item.ID, led bool) (signed []item.ID) {
	for _, id := range ids {
		o, owed := r.orders[id]
		if !owed {
			continue
		}
		o.Joint = item.Joint{Led: led, Rest: r.sign(v, o.Rest, true), Leads: r.sign(v, o.Leads, true)}
		if s, err := v.scope(o.in); r.passes(err) {
			if again, err := s.publishOrder(o.Order, o.salvage); r.passes(err) {
				signed = append(signed, again)
			}
		}
	}
	return signed
}
