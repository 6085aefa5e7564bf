package memberlist

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// device returns one of a person's devices.
func device(name string, number byte) *identity.Device {
	return identity.DeviceFromSeed(identity.RecoveryFromSeed(sha256.Sum256([]byte(name))), sha256.Sum256([]byte{name[0], number}))
}

var (
	kim, lee, mo = device("kim", 1), device("lee", 1), device("mo", 1)
	sam          = device("sam", 1).Person()
	secret       = Secret{1}
)

func persons(devices ...*identity.Device) (people []identity.PersonID) {
	for _, d := range devices {
		people = append(people, d.Person())
	}
	return people
}

// keptBy returns a list that Kim started and handed to some keepers.
func keptBy(keepers ...*identity.Device) *List {
	l := must(New(must(Found(kim))))
	must(l.Add(must(l.Amend(persons(keepers...), nil, kim))))
	return l
}

func listing(l *List, person identity.PersonID, name string, by *identity.Device) *Entry {
	s := Statement{Kind: Listing, Under: l.ID(), Person: person, Number: l.Suspensions(person)}
	s.Name, s.Tags = secret.Seal(person, name)
	return must(Sign(s, by))
}

func twice(e *Entry, second *identity.Device) *Entry { return must(e.Countersign(second)) }

func wantRefusal(t *testing.T, l *List, e *Entry, want error) {
	t.Helper()
	if added, err := l.Add(e); added || !errors.Is(err, want) {
		t.Errorf("added: %t, with %v; want %v", added, err, want)
	}
}

func TestOneKeeperOfTwoSuspendsNobodyAndChangesNoKeepers(t *testing.T) {
	l := keptBy(kim, lee)
	for _, e := range []*Entry{must(l.Suspend(sam, kim)), must(l.Amend(persons(kim), nil, kim))} {
		wantRefusal(t, l, e, ErrNotKeepers)
		wantRefusal(t, l, twice(e, mo), ErrNotKeepers)
		if _, err := e.Countersign(device("kim", 2)); !errors.Is(err, ErrMalformed) {
			t.Errorf("a keeper's second device countersigned: %v", err)
		}
	}
	must(l.Add(twice(must(l.Suspend(sam, kim)), lee)))
	if l.Suspensions(sam) != 1 {
		t.Error("two keepers suspended nobody")
	}
}

func TestFormerKeepersSignNothingButWhatWasKept(t *testing.T) {
	l := keptBy(kim, lee)
	before, backdated := twice(must(l.Suspend(sam, kim)), lee), twice(must(l.Suspend(mo.Person(), kim)), lee)
	rival := twice(must(l.Amend(persons(kim), nil, kim)), lee)
	must(l.Add(before))
	must(l.Add(listing(l, kim.Person(), "Kim", kim)))
	must(l.Add(listing(l, mo.Person(), "Mo", lee)))
	must(l.Add(twice(must(l.Amend(persons(lee, mo), nil, kim)), lee)))

	wantRefusal(t, l, backdated, ErrNotKeepers)
	wantRefusal(t, l, rival, ErrOutOfStep)
	wantRefusal(t, l, listing(l, sam, "Sam", kim), ErrNotKeepers)
	byTheFounderAlone := must(Sign(Statement{Kind: Suspension, Under: l.ID(), Person: mo.Person(), Number: 1}, kim))
	wantRefusal(t, l, byTheFounderAlone, ErrNotKeepers)
	if l.Suspensions(sam) != 1 || l.IsMember(kim.Person()) || !l.IsMember(mo.Person()) {
		t.Error("the change of keepers kept the wrong entries")
	}
}

func TestABarredDeviceIsNoKeeper(t *testing.T) {
	l, fresh := keptBy(kim, lee), device("kim", 2)
	must(l.Add(twice(must(l.Amend(persons(kim, lee), []identity.DeviceID{kim.ID()}, fresh)), lee)))
	seed := identity.NewSeed()
	below := must(identity.Accept(seed, must(kim.Certify(identity.NewRequest(seed)))))
	for _, thief := range []*identity.Device{kim, below} {
		wantRefusal(t, l, twice(must(l.Suspend(sam, thief)), lee), ErrNotKeepers)
		wantRefusal(t, l, listing(l, sam, "Sam", thief), ErrNotKeepers)
	}
	must(l.Add(listing(l, sam, "Sam", fresh)))
}

func TestAProposalLapsesWhenTheListMovesOn(t *testing.T) {
	l := keptBy(kim, lee)
	must(l.Add(twice(must(l.Suspend(mo.Person(), kim)), lee)))
	charter, suspension := must(l.Amend(persons(lee), nil, kim)).Bare(), must(l.Suspend(sam, kim))
	must(l.Complete(charter))
	must(l.Add(twice(must(l.Complete(suspension)), lee)))
	for _, proposed := range []*Entry{charter, suspension} {
		if _, err := l.Complete(proposed); !errors.Is(err, ErrOutOfStep) {
			t.Errorf("kind %d: %v", proposed.Kind, err)
		}
	}
	must(l.Add(twice(must(l.Complete(must(l.Amend(persons(lee), nil, kim)).Bare())), lee)))
}

func TestOnlyAListingThatHasSeenASuspensionLiftsIt(t *testing.T) {
	l := keptBy(kim)
	crossing := listing(l, sam, "Sam", kim)
	wantRefusal(t, l, must(Sign(Statement{Kind: Listing, Under: l.ID(), Person: sam, Number: 1, Time: 1}, kim)), ErrOutOfStep)
	must(l.Add(must(l.Suspend(sam, kim))))
	if must(l.Add(crossing)); l.IsMember(sam) {
		t.Error("a listing that crossed the suspension lifted it")
	}
	if must(l.Add(listing(l, sam, "Sam", kim))); !l.IsMember(sam) {
		t.Error("a new listing did not lift it")
	}
}

func TestAProofStandsAlone(t *testing.T) {
	l := keptBy(kim, lee)
	must(l.Add(twice(must(l.Suspend(mo.Person(), kim)), lee)))
	must(l.Add(twice(must(l.Amend(persons(lee, mo), nil, kim)), lee)))
	one := must(l.Suspend(sam, lee))
	must(l.Add(twice(one, mo)))
	raw := l.Prove(sam)
	if got := must(ParseProof(raw)); got != (Proof{l.ID(), sam, 1}) {
		t.Errorf("the proof says %v", got)
	}
	var line [][]byte
	if err := codec.Unmarshal(raw, &line); err != nil {
		t.Fatal(err)
	}
	forged := bytes.Clone(raw)
	forged[len(forged)-5]++
	for name, bad := range map[string][]byte{
		"a forged signature": forged,
		"one signature":      codec.Marshal([][]byte{line[0], line[1], line[2], one.Bytes()}),
		"a gap":              codec.Marshal([][]byte{line[0], line[2], line[3]}),
		"a later start":      codec.Marshal(line[1:]),
		"no suspension":      codec.Marshal(line[:3]),
		"nothing":            nil,
	} {
		if _, err := ParseProof(bad); err == nil {
			t.Errorf("a proof with %s passed", name)
		}
	}
}

func TestNamesAreFoundWithoutCaseOrAccents(t *testing.T) {
	l := keptBy(kim)
	names := []string{"José Álvarez", "Joseph O'Neill", "Li Wei", "王小明", "Straße Marie-Claire"}
	for _, name := range names {
		e := listing(l, identity.NewSeed(), name, kim)
		if must(l.Add(e)); bytes.Contains(e.Bytes(), []byte(name)) || (Secret{2}).Open(e) != "" {
			t.Errorf("%q can be read without the secret", name)
		}
	}
	for query, want := range map[string][]string{
		"jose": names[:2], "ALVAREZ jos": names[:1], "li": names[2:3], "小明": names[3:4], "strasse claire": names[4:], "josh": nil, "": names,
	} {
		var got []string
		for _, e := range l.Find(Search{Tags: secret.Tags(query)}) {
			if name := secret.Open(e); Matches(name, query) {
				got = append(got, name)
			}
		}
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("%q finds %q", query, got)
		}
	}
}

func TestPagesHaveEveryoneOnce(t *testing.T) {
	l := keptBy(kim)
	for i := range 2*PageSize + 1 {
		person := sha256.Sum256(fmt.Append(nil, i))
		must(l.Add(listing(l, person, "One", kim)))
		must(l.Add(listing(l, person, "Other", kim)))
	}
	var people []identity.PersonID
	for page := l.Find(Search{}); len(page) > 0; page = l.Find(Search{After: people[len(people)-1]}) {
		for _, e := range page {
			people = append(people, e.Person)
		}
	}
	if len(people) != 2*PageSize+1 || !codec.IsIDSet(people) {
		t.Errorf("the pages have %d people, in order: %t", len(people), codec.IsIDSet(people))
	}
}

func TestAFullListStillTakesSuspensions(t *testing.T) {
	l := keptBy(kim)
	l.counts[Listing] = MaxListings - 1
	must(l.Add(listing(l, mo.Person(), "Mo", kim)))
	wantRefusal(t, l, listing(l, sam, "Sam", kim), ErrFull)
	must(l.Add(must(l.Suspend(sam, kim))))
}

func FuzzEntry(f *testing.F) {
	l := keptBy(kim, lee)
	for _, e := range []*Entry{l.First(), l.Charter(), listing(l, sam, "Sam", kim), twice(must(l.Suspend(sam, kim)), lee)} {
		f.Add(e.Bytes())
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if e, err := ParseTrusted(raw); err == nil {
			if !bytes.Equal(codec.Marshal(e.encoded()), raw) {
				t.Error("an entry has two encodings")
			}
			_, _ = l.Add(e)
		}
	})
}

func TestWhatALostLineHadDecidedLapses(t *testing.T) {
	ned := device("ned", 1)
	l := keptBy(kim, lee, mo)
	rival := twice(must(l.Amend(persons(kim, mo), nil, kim)), mo)
	lost := twice(must(l.Amend(persons(lee, ned), nil, kim)), lee)
	must(l.Add(lost))
	suspension := twice(must(l.Suspend(sam, lee)), ned)
	must(l.Add(suspension))
	wantRefusal(t, l, rival, ErrOutOfStep)
	if err := l.GiveWay(twice(must(Sign(rival.Statement, kim)), ned)); !errors.Is(err, ErrNotKeepers) {
		t.Errorf("gave way to a charter that one keeper had signed: %v", err)
	}
	if err := l.GiveWay(rival); err != nil || l.Charter() != rival || l.Suspensions(sam) != 0 {
		t.Fatalf("the line is %v: %v", l.Line(), err)
	}
	lapses := l.TakeLapses()
	if len(lapses) != 2 || lapses[0].Decision() != lost || lapses[1].Decision() != suspension || len(l.TakeLapses()) > 0 {
		t.Fatalf("%d lapses", len(lapses))
	}
	told := must(ParseLapse(lapses[1].Bytes()))
	if !l.Lacks(lapses[0]) || !l.Lacks(told) || l.Lacks(told[1:]) || l.Lacks(Lapse{rival}) || keptBy(lee, ned).Lacks(told) {
		t.Error("a lapse is lacked only with the charters that lead to it from this list")
	}
	if must(l.Add(twice(must(l.Suspend(sam, kim)), mo))); l.Lacks(told) {
		t.Error("it is lacked although it was signed again")
	}
}
