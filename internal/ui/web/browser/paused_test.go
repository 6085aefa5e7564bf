//go:build browser

package browser

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
)

// A pause inside a word makes the typists count as apart. Their half-typed words must pass neither for a cut nor for a move.
func TestThreePeopleTypeAtOnePointWithPauses(t *testing.T) {
	t.Parallel()
	for k := range 2 {
		t.Run(fmt.Sprint(k), func(t *testing.T) {
			t.Parallel()
			n := newNewsroom(t)
			people := n.typistsWithSlack(t, 0, "Lead. End.\n", 120*time.Millisecond, "Editor of the day", "Courts desk", "Labour desk")
			phrases := []string{"The mayor said no. The mayor said it twice, and %d times more. ", "The union will strike. The union said so %d times. ", "The port said that the café is shut for %d days. "}
			spells := [][2]int{{0, 3}, {2, 5}, {4, 6}}
			runs := make([]string, len(people))
			for _, who := range people {
				who.caretAfter("Lead. ")
			}
			var typing sync.WaitGroup
			for i, who := range people {
				typing.Go(func() {
					r := rand.New(rand.NewPCG(uint64(k), uint64(i)))
					var mend func()
					for round := range 6 {
						if round == spells[i][0] {
							mend = []func() func(){who.cut, who.stall, who.cut}[i]()
						}
						phrase := fmt.Sprintf(phrases[i], round)
						for j, key := range phrase[:9] + "xq" + kb.Backspace + kb.Backspace + phrase[9:] {
							who.write(string(key))
							if r.IntN(120) == 0 || j == 10 && r.IntN(4) == 0 {
								time.Sleep(6500 * time.Millisecond)
							}
						}
						if runs[i] += phrase; round+1 == spells[i][1] {
							mend()
						}
					}
				})
			}
			typing.Wait()
			wantRuns(t, n.agree(t, people), "Lead. ", "End.\n", runs...)
			n.wantNoCopy(t)
		})
	}
}
