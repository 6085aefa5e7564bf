package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

// BenchmarkImportMembers imports one file, in real time: of people who are to be invited, or who have cards, each in one of ten teams or in none.
func BenchmarkImportMembers(b *testing.B) {
	const rows = 1500
	for _, kind := range []string{"invited", "invited-teams", "cards", "cards-teams"} {
		b.Run(kind, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				hosts := testnet.Community(b, 3)
				kim := testnet.Device(b, "Kim", hosts...)
				started, err := kim.StartCooperative(b.Context(), client.CooperativeRequest{Name: "Harbor"})
				for _, host := range hosts {
					if err == nil {
						_, err = host.ServeList(b.Context(), client.ServeListRequest{Link: started.Link})
					}
				}
				file := []byte("Name,Teams,Card\n")
				for i := range rows {
					var team, card string
					if strings.HasSuffix(kind, "teams") {
						team = fmt.Sprint("desk ", i%10)
					}
					if strings.HasPrefix(kind, "cards") {
						card = identity.DeviceFromSeed(identity.NewRecovery(), identity.NewSeed()).Card().String()
					}
					file = fmt.Appendf(file, "Person %d,%s,%s\n", i, team, card)
				}
				b.StartTimer()
				done, failure := kim.ImportMembers(b.Context(), client.ImportMembersRequest{File: file})
				if b.StopTimer(); err != nil || failure != nil {
					b.Fatal(err, failure)
				}
				for _, m := range done.Members {
					if m.Problem != "" {
						b.Fatal(m.Problem)
					}
				}
			}
		})
	}
}
