// Command cutnames counts the ordinary merges that clash, with today's rule on names and if any word that was cut altogether counted.
//
//	go run ./experiments/cutnames TEXT...
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"harborline/internal/content/merge"
	"harborline/internal/content/wordindex"
)

const trials, paragraphs, perParagraph = 2000, 10, 47

func main() {
	for _, name := range os.Args[1:] {
		text, err := os.ReadFile(name)
		if err != nil {
			log.Fatal(err)
		}
		for _, size := range [][2]int{{1, 3}, {3, 20}, {20, 47}} {
			clashes, anyWord := play(strings.Fields(string(text)), size[0], size[1])
			fmt.Printf("%s, %d words cut and %d added: %d of %d clash, and %d if any word counted\n", name, size[0], size[1], clashes, trials, anyWord)
		}
	}
}

// play has one side cut some words of a paragraph, while the other adds the next words of the source to another.
func play(words []string, cut, added int) (clashes, anyWord int) {
	random := rand.New(rand.NewPCG(1, 2))
	for range trials {
		rest := words[random.IntN(len(words)-paragraphs*perParagraph-added):]
		base := slices.Collect(slices.Chunk(rest[:paragraphs*perParagraph], perParagraph))
		a, b, order, at := slices.Clone(base), slices.Clone(base), random.Perm(paragraphs), random.IntN(perParagraph-cut)
		a[order[0]] = slices.Delete(slices.Clone(a[order[0]]), at, at+cut)
		b[order[1]] = slices.Concat(b[order[1]], rest[paragraphs*perParagraph:][:added])
		merged, clean := merge.Files("a.md", prose(base), prose(a), prose(b))
		left, now, back := wordindex.Count(string(prose(a))), wordindex.Count(string(merged)), false
		for word := range wordindex.Count(string(prose(base))) {
			back = back || left[word] == 0 && now[word] > 0
		}
		if !clean {
			clashes++
		}
		if !clean || back {
			anyWord++
		}
	}
	return clashes, anyWord
}

func prose(all [][]string) (text []byte) {
	for _, words := range all {
		text = append(text, strings.Join(words, " ")+".\n\n"...)
	}
	return text
}
