package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"harborline/internal/sync/item"
)

// plant plays someone who can have text of their choice saved beside a secret, again and again, and
// sees the sizes. They are given the rest of the text, and the length of filler that suits them best.
func plant(story []byte) {
	fmt.Println("\nSaves of each guess that tell a right one from a wrong one, 19 times in 20")
	filler := make([]byte, 128)
	for i, r := 0, rand.New(rand.NewPCG(1, 1)); i < len(filler); i++ {
		filler[i] = byte('!' + r.IntN(90))
	}
	for _, c := range []struct{ what, secret, right, wrong string }{
		{"a whole name", "source: Quillfeather Vantongeren", "source: Quillfeather Vantongeren", "source: Brzezinski Okonkwo-Haldt"},
		{"the next digit of a number", "phone: 5550172946", "phone: 55501", "phone: 55508"},
	} {
		gap := func(fill, saves int) float64 {
			text := func(guess string) []byte {
				return slices.Concat(story[:1500], []byte(c.secret), story[1500:1600], []byte(guess), filler[:fill])
			}
			right, rightVariance := meanSize(text(c.right), saves)
			wrong, wrongVariance := meanSize(text(c.wrong), saves)
			return (wrong - right) / math.Sqrt(rightVariance+wrongVariance+1e-9)
		}
		best, widest := 0, 0.0
		for fill := range filler {
			if g := gap(fill, 1000); g > widest {
				best, widest = fill, g
			}
		}
		fmt.Printf("%-28s %.0f\n", c.what, math.Ceil(math.Pow(1.645/gap(best, 20_000), 2)))
	}
}

func meanSize(text []byte, saves int) (mean, variance float64) {
	var squares float64
	for range saves {
		size := float64(len(write(text).items[item.ID{}].Payload))
		mean, squares = mean+size, squares+size*size
	}
	mean /= float64(saves)
	return mean, max(0, squares/float64(saves)-mean*mean)
}
