package vault

import (
	"cmp"
	"slices"

	"harborline/internal/content/seal"
)

// An inventory costs what has changed since the last. An earlier page that has nothing but listings which are due
// again is listed by its own key, on an index page. So is an index page that leads only to such pages.

// paginate returns the pages that list what is wanted. They may lead to earlier ones that also have some of what is allowed.
func (t *stocktake) paginate(wanted, allowed []seal.Listing) []seal.Inventory {
	if len(wanted) == 0 {
		return nil
	}
	r := reuse{owed: make(map[seal.Listing]bool, len(wanted)+len(allowed)), heights: map[*page]int{}}
	for _, l := range allowed {
		r.owed[l] = false
	}
	for _, l := range wanted {
		r.owed[l] = true
	}
	var earlier []*page
	t.withInventory(func(x *inventory) { earlier = r.choose(x) })
	pages := indexOf(earlier)
	for listings := range slices.Chunk(slices.DeleteFunc(slices.Clone(wanted), func(l seal.Listing) bool { return !r.owed[l] }), seal.MaxListings) {
		pages = append(pages, seal.Inventory{Listings: listings})
	}
	return pages
}

func indexOf(pages []*page) (index []seal.Inventory) {
	for some := range slices.Chunk(pages, seal.MaxListings) {
		next := seal.Inventory{Index: true}
		for _, p := range some {
			next.Listings = append(next.Listings, seal.Listing{Item: p.item, Key: p.key})
		}
		index = append(index, next)
	}
	return index
}

// reuse finds the earlier pages that can stand for listings.
type reuse struct {
	// owed has the listings that a page may have, and is true for those that no chosen page has yet.
	owed    map[seal.Listing]bool
	heights map[*page]int
}

// height returns how many levels of pages one stands for, or 0 if it leads to a listing that is not allowed or to a page that is not here.
func (r *reuse) height(x *inventory, p *page) int {
	height, known := r.heights[p]
	if known || p == nil {
		return height
	}
	forbidden := func(l seal.Listing) bool {
		_, allowed := r.owed[l]
		return !allowed
	}
	if p.Index || !slices.ContainsFunc(p.Listings, forbidden) {
		height = 1
	}
	for _, child := range x.childrenOf(p) {
		below := r.height(x, child)
		if height = max(height, below+1); below == 0 {
			height = 0
			break
		}
	}
	r.heights[p] = height
	return height
}

// choose returns pages that each lead to something that is owed, preferring the high and then the new.
func (r *reuse) choose(x *inventory) (chosen []*page) {
	usable := slices.DeleteFunc(slices.Clone(x.order), func(p *page) bool { return r.height(x, p) == 0 })
	slices.Reverse(usable)
	slices.SortStableFunc(usable, func(a, b *page) int { return cmp.Compare(r.heights[b], r.heights[a]) })
	seen := map[*page]bool{}
	for _, p := range usable {
		if r.settle(x, p, seen) {
			chosen = append(chosen, p)
		}
	}
	return chosen
}

// settle marks all that a page leads to as no longer owed, and reports whether any was.
func (r *reuse) settle(x *inventory, p *page, seen map[*page]bool) (useful bool) {
	if seen[p] {
		return false
	}
	seen[p] = true
	for _, child := range x.childrenOf(p) {
		useful = r.settle(x, child, seen) || useful
	}
	for _, l := range p.Listings {
		if !p.Index && r.owed[l] {
			r.owed[l], useful = false, true
		}
	}
	return useful
}

// publishAll publishes pages, and an index to them if they are many, so that the next inventory need not list each.
func (t *stocktake) publishAll(pages []seal.Inventory, history bool) error {
	published := make([]*page, len(pages))
	for i, content := range pages {
		var err error
		if published[i], err = t.publishPage(content, history); err != nil {
			return err
		}
	}
	if len(pages) <= seal.MaxListings {
		return nil
	}
	return t.publishAll(indexOf(published), history)
}
