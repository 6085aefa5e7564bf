package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAClashPutsInWhatTheLoserTypedForAName(t *testing.T) {
	for name, c := range map[string]struct {
		base, a, b string
		want       []string
	}{
		"two spellings":  {"The mayor, Kari Nilsen, left.", "The mayor, Kari Nielsen, left.", "The mayor, Karin Nilsen, left.", []string{"The mayor, Karin Nielsen, left."}},
		"and a wording":  {"Residents of Tromso have complained.", "Residents of Tromsø have complained.", "People in Tromso have been complaining.", []string{"People in Tromsø have been complaining."}},
		"and a day":      {"It met in private on Tuesday and left.", "It met in private on Friday and left.", "It met behind doors on Tuesday, then left.", []string{"It met behind doors on Friday, then left."}},
		"two redactions": {"We met Robin Quill there.", "We met one Quill there.", "We met Robin himself there.", []string{"We met one himself there."}},
		"one word of both": {
			"It was sent from Oslo to Tromso by mail on that day.", "It was sent from Bergen via Tromso by mail on that day.", "It was sent from Oslo towards Tromsø by mail on that day.",
			[]string{"It was sent from Bergen via Tromsø by mail on that day.", "It was sent from Bergen towards Tromsø by mail on that day."},
		},
		"a respelt name that the other cut": {
			"The files of Robin Quill came from Dovr last week.", "The files of a clerk came from Dovr last week.", "The files of Robin Quil came from Dover last week.",
			[]string{"The files of a clerk came from Dover last week."},
		},
		"Russian": {"Вчера мэр Иван Петрв ушёл домой.", "Вчера мэр Иван Петров ушёл домой.", "Вчера мэр Игорь Петрв ушёл домой.", []string{"Вчера мэр Игорь Петров ушёл домой."}},
	} {
		for _, sides := range [][2]string{{c.a, c.b}, {c.b, c.a}} {
			got := mergeProse(t, c.base, sides[0], sides[1], Options{})
			text := string(got.Text)
			if isMarked := slices.Equal(quoted(got.Text, got.Shared), []string{text}); !slices.Contains(c.want, text) || !isMarked || got.Lost != [2]bool{true, true} {
				t.Errorf("%s: got %q, lost %v, marked %v", name, text, got.Lost, isMarked)
			}
		}
	}
}

func TestAWordingThatMustWinGetsABlankOnlyForANameWithNothingInItsPlace(t *testing.T) {
	const base, winner = "We were told by Robin today.", "We were told by Robin yesterday."
	for loser, want := range map[string]string{"We were told by a clerk today.": "We were told by a clerk yesterday.", "We were told.": "We were told by [...] yesterday."} {
		if got := mergeProse(t, base, winner, loser, Options{Firm: true}); string(got.Text) != want {
			t.Errorf("%q gives %q", loser, got.Text)
		}
	}
}

func TestAClashSparesNoWordThatTellsNothing(t *testing.T) {
	for _, c := range []struct {
		base, winner, loser string
		spared              []string
	}{
		{"It met in private on Tuesday and left.", "It met in private on Friday and left.", "It met behind doors on Tuesday, then left.", []string{"private"}},
		{"A clerk left early to rest.", "A man left early to rest.", "The clerk left early for rest.", nil},
		{"They leanned heavily on him.", "They leanned wholly on him.", "They leaned heavily on him.", nil},
		{"Er kam mit der Bahn an.", "Er kam mit der Fähre an.", "Er kam per Bahn an.", nil},
		{"Llegó a la casa ayer.", "Llegó a la finca ayer.", "Llegó hasta esa casa ayer.", nil},
		{"It came from kim today.", "It came from kim yesterday.", "It came from someone today.", []string{"kim"}},
		{"Then she left.", "Then she fled.", "Then they left.", []string{"she"}},
	} {
		got := mergeProse(t, c.base, c.winner, c.loser, Options{Firm: true})
		if spared := quoted(got.Text, got.Spared); string(got.Text) != c.winner || !slices.Equal(spared, c.spared) {
			t.Errorf("%q gives %q, and spares %q", c.loser, got.Text, spared)
		}
		if strict := mergeProse(t, c.base, c.winner, c.loser, Options{Firm: true, Strict: true}); strings.Count(string(strict.Text), Blank) != len(c.spared) {
			t.Errorf("%q gives %q", c.loser, strict.Text)
		}
	}
}

func TestAPlainWordIsPastedWithItsNeighbours(t *testing.T) {
	settings := SettingsOf([]string{"private", "kim"}, "The board met in private on Tuesday and left. The tip came from kim. We rang Robin at home.")
	for _, text := range []string{"Note: the board met in private.", "Look. The tip came from kim. It may be wrong.", "Then some more came from kim."} {
		if len(GainOf(text).Brings(settings)) == 0 {
			t.Errorf("%q brings nothing", text)
		}
	}
}

func TestOnlyAWordThatTellsSomethingIsPasted(t *testing.T) {
	const story = "The board met on Tuesday and left. The tip came from kim on Friday. We rang Robin at home."
	settings := SettingsOf([]string{"and", "kim", "Robin"}, story)
	for text, brings := range map[string]bool{
		"They came on Tuesday and left at once.":          false,
		"We heard from kim on the phone.":                 true,
		"On Monday we rang Robin twice, and got nowhere.": true,
	} {
		if got := GainOf(text).Brings(settings); len(got) > 0 != brings {
			t.Errorf("%q brings %q", text, got)
		}
	}
}

func TestNoClashKeepsANameThatEitherSideChanged(t *testing.T) {
	base := strings.Fields("Marit said that the mayor Kari Nilsen of Bodo had paid Robin Quill in cash")
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 5))
		edit := func(side string) []string {
			edited := slices.Clone(base)
			for range 1 + r.IntN(3) {
				var with []string
				for range r.IntN(4) {
					with = append(with, fmt.Sprint([]string{"word", "Name"}[r.IntN(2)], side, r.IntN(100)))
				}
				at := r.IntN(len(edited))
				edited = slices.Replace(edited, at, min(at+r.IntN(4), len(edited)), with...)
			}
			return edited
		}
		a, b := edit("a"), edit("b")
		text := func(words []string) string { return strings.Join(words, " ") + ".\n" }
		got := mergeProse(t, text(base), text(a), text(b), Options{Firm: seed%2 == 0})
		for _, name := range []string{"Marit", "Kari", "Nilsen", "Bodo", "Robin", "Quill"} {
			if (!slices.Contains(a, name) || !slices.Contains(b, name)) && strings.Contains(string(got.Text), name) {
				t.Fatalf("seed %d: %q and %q give %q", seed, a, b, got.Text)
			}
		}
	}
}
