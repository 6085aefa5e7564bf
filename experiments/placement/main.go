// Command placement compares ways of choosing a space's three hosts among 350 community peers: by how
// evenly they spread 9,000 spaces, and by how many connections an editor in 500 of them needs.
package main

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

const (
	peerCount    = 350
	spaceCount   = 9000
	peopleCount  = 40000
	editorSpaces = 500
	hostsEach    = 3
)

type space struct{ id, owner [32]byte }

type design struct {
	name  string
	hosts func([]mesh.Entry, space) []mesh.Entry
}

var designs = []design{
	{"by space", func(peers []mesh.Entry, s space) []mesh.Entry {
		return mesh.RankHosts(peers, s.id, s.id)[:hostsEach]
	}},
	{"fixed cells of three", func(peers []mesh.Entry, s space) []mesh.Entry {
		cell := rand.New(rand.NewChaCha8(s.id)).IntN(len(peers) / hostsEach)
		return peers[cell*hostsEach:][:hostsEach]
	}},
	{"by owner", func(peers []mesh.Entry, s space) []mesh.Entry {
		return mesh.RankHosts(peers, s.owner, s.owner)[:hostsEach]
	}},
	{"by owner, pool of six (chosen)", func(peers []mesh.Entry, s space) []mesh.Entry {
		return mesh.RankHosts(peers, s.owner, s.id)[:hostsEach]
	}},
}

func key(kind string, n int) [32]byte { return sha256.Sum256(fmt.Append(nil, kind, n)) }

func spaces(n int, ownerOf func(i int) int) []space {
	all := make([]space, n)
	for i := range all {
		all[i] = space{id: key("space", i), owner: key("person", ownerOf(i))}
	}
	return all
}

// busiest returns the host that has the most of these spaces, and how many.
func busiest(placed [][]mesh.Entry) (host identity.DeviceID, most int) {
	load := map[identity.DeviceID]int{}
	for _, hosts := range placed {
		for _, h := range hosts {
			if load[h.Key]++; load[h.Key] > most {
				host, most = h.Key, load[h.Key]
			}
		}
	}
	return host, most
}

// connections returns how many hosts reach every space, chosen greedily.
func connections(placed [][]mesh.Entry) (n int) {
	for ; len(placed) > 0; n++ {
		host, _ := busiest(placed)
		placed = slices.DeleteFunc(placed, func(hosts []mesh.Entry) bool {
			return slices.ContainsFunc(hosts, func(h mesh.Entry) bool { return h.Key == host })
		})
	}
	return n
}

func main() {
	peers := make([]mesh.Entry, peerCount)
	for i := range peers {
		peers[i].Key = key("peer", i)
	}
	random := rand.New(rand.NewPCG(1, 1))
	// Owners are drawn with weight 1/sqrt(index), as the workloads draw people.
	network := spaces(spaceCount, func(int) int { return int(math.Pow(random.Float64(), 2) * peopleCount) })

	fmt.Printf("%-32s %8s %8s   connections with 1, 10, 500 owners\n", "design", "busiest", "1 owner")
	for _, d := range designs {
		place := func(all []space) (placed [][]mesh.Entry) {
			for _, s := range all {
				placed = append(placed, d.hosts(peers, s))
			}
			return placed
		}
		editor := func(owners int) [][]mesh.Entry {
			return place(spaces(editorSpaces, func(i int) int { return i % owners }))
		}
		_, overall := busiest(place(network))
		_, ofOne := busiest(editor(1))
		fmt.Printf("%-32s %8d %8d   %d, %d, %d\n", d.name, overall, ofOne, connections(editor(1)), connections(editor(10)), connections(editor(editorSpaces)))
	}
}
