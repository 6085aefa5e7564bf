// Package prose makes up texts whose words are about as unevenly common as a language's, to measure search with.
package prose

import (
	"math/rand/v2"
	"strings"
)

// vocabulary is how many different words there are.
const vocabulary = 500_000

// word returns the word of a rank. Commoner ones are shorter.
func word(rank uint64) string {
	const consonants, vowels = "tnsrhldcmfpgwybv", "eaoi"
	var letters []byte
	for ; ; rank = rank/64 - 1 {
		if letters = append(letters, consonants[rank%16], vowels[rank/16%4]); rank < 64 {
			return string(letters) + "n"
		}
	}
}

// Story returns the same text for the same seed.
func Story(seed, words int) string {
	var text strings.Builder
	ranks := rand.NewZipf(rand.New(rand.NewPCG(uint64(seed), 0)), 1.1, 2.7, vocabulary)
	for i := range words {
		if text.WriteString(word(ranks.Uint64())); i%50 == 49 {
			text.WriteString(".\n\n")
		} else {
			text.WriteByte(' ')
		}
	}
	return text.String()
}

// Queries go from the easiest to the hardest.
var Queries = []struct{ Name, Text string }{
	{"rare word", word(20_000)},
	{"two words", word(300) + " " + word(900)},
	{"commonest word", word(0)},
	{"one letter", "t"},
	{"common phrase", `"` + word(0) + " " + word(1) + `"`},
	{"rare phrase of common words", `"` + word(0) + " " + word(1) + " " + word(2) + " " + word(3) + `"`},
}
