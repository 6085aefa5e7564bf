package mesh

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// rented gives four in ten of some peers to one provider, and ever fewer to three others.
func rented(r *rand.ChaCha8, n int) []Entry {
	entries := randomEntries(r, n)
	for i := range entries {
		entries[i].Provider = Provider("aaaabbbccd"[i%10:][:1])
	}
	return entries
}

func TestNoProviderHasMostOfASpacesHostsOrOfAPersonsHomes(t *testing.T) {
	r := rand.NewChaCha8([32]byte{2})
	entries := rented(r, 20)
	listings := make([]listing, len(entries))
	for i, e := range entries {
		listings[i].Advert = advert{Key: e.Key, Provider: e.Provider}
	}
	v := newView(listings)
	for range 2000 {
		var hosts, homes []Provider
		for _, e := range RankHosts(entries, randomKey(r), randomKey(r)) {
			hosts = append(hosts, e.Provider)
		}
		for _, l := range v.homes(randomKey(r)) {
			homes = append(homes, l.provider())
		}
		for _, chosen := range [][]Provider{hosts[:minHosts], hosts[:safeHosts], hosts[1:OwnerPool], homes} {
			if slices.ContainsFunc(chosen, func(p Provider) bool { return p.Pauses(chosen) }) {
				t.Fatalf("one provider has most of %v", chosen)
			}
		}
	}
}

func TestAProvidersNameLiftsNoPeerThatRanksNowhereNear(t *testing.T) {
	r := rand.NewChaCha8([32]byte{3})
	plain := randomEntries(r, 350)
	named := slices.Clone(plain)
	for i := range named {
		named[i].Provider = "common"
	}
	named[0].Provider = "made-up"
	isIt := func(e Entry) bool { return e.Key == plain[0].Key }
	for range 300 {
		owner := randomKey(r)
		byKey, byName := slices.IndexFunc(RankHosts(plain, owner, owner), isIt), slices.IndexFunc(RankHosts(named, owner, owner), isIt)
		if (byName < OwnerPool) != (byKey < SpreadWindow) {
			t.Fatalf("its key ranks %d, and with the name it ranks %d", byKey, byName)
		}
	}
}

func TestAProviderDefaultsToTheAddresssNetwork(t *testing.T) {
	for address, want := range map[string]Provider{
		"203.0.113.9:7420": "203.0.0.0/16", "[::ffff:203.0.113.9]:7420": "203.0.0.0/16", "[2001:db8:1::9]:7420": "2001:db8::/32",
		"127.0.0.1:7420": "", "peer.example.org:7420": "",
	} {
		if got := (&listing{Advert: advert{Address: address}}).provider(); got != want {
			t.Errorf("%s has %q, want %q", address, got, want)
		}
	}
}

func TestAListingWithAnUnfitProviderIsRefused(t *testing.T) {
	for _, name := range []string{"two words", "\x1b[2J", "a\n", "Upper", strings.Repeat("a", 41)} {
		if (&listing{Advert: advert{Address: "203.0.113.9:7420", Provider: Provider(name)}}).wellFormed() {
			t.Errorf("%q was taken", name)
		}
	}
}

func TestAnAdvertHasOneEncodingAndGrowsOnlyByWhatItHas(t *testing.T) {
	for i, a := range []advert{{}, {Bridge: "b:443"}, {Provider: "p"}} {
		a.Key[0], a.Serial, a.Address = 1, 2, "a:1"
		raw, back := codec.Marshal(a), advert{}
		if err := codec.Unmarshal(raw, &back); err != nil || back != a || fmt.Sprintf("%x", raw[:4]) != fmt.Sprintf("8%d582001", 6+i) {
			t.Errorf("%x came back as %+v: %v", raw, back, err)
		}
		if raw[0]++; codec.Unmarshal(append(raw, 0x60), new(advert)) == nil {
			t.Errorf("%+v has a second encoding", a)
		}
	}
}

func TestASlowHostDoesNotGiveWayToASecondOfAnotherProvider(t *testing.T) {
	t.Parallel()
	hasty := steady
	hasty.hedge = 10 * time.Millisecond
	w := newWorld(t, 1, hasty)
	slow := w.hosts[0]
	for range 2 {
		w.host(func(c *Config) { c.Policy = func() Policy { return Policy{Room: -1, Provider: "near"} } })
	}
	w.converge()
	d := w.device(newDevice())
	eventually(t, "the device to know every peer", func() bool { return d.Status().Live == len(w.hosts) })
	until := time.Now().Add(30 * hasty.hedge)
	w.block(func(from, to *peer) bool { return from == slow && to == d && time.Now().Before(until) })
	cards := must(d.ProposeHosts(t.Context(), []identity.PersonID{d.person()}, [32]byte{}, 2, nil))(t)
	if len(cards) != 2 || !slices.ContainsFunc(cards, func(c identity.Card) bool { return c.Person == slow.person() }) {
		t.Errorf("proposed %v", cards)
	}
}
