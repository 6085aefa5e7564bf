package protocol_test

import (
	"reflect"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

func TestTheMessagesOfALeaseSurviveTheWire(t *testing.T) {
	a, b := []authority.RecordID{{1}, {2}}, []authority.RecordID{{3}}
	for number, messages := range map[protocol.Channel][]protocol.Message{
		0: {&protocol.Renew{Ask: 9}, &protocol.Renewed{Ask: 9, Usual: 40, Except: []protocol.ChannelRenewal{{Channel: 3, Renewal: protocol.NoLease}}}},
		1: {&protocol.Check{Cuts: a, Changes: b}, &protocol.Voids{IDs: b}, &protocol.Dismiss{IDs: a},
			&protocol.WantVotes{After: []votes.Mark{{Voter: [32]byte{6}, Serial: 7}}}, &protocol.Checked{Unheard: []identity.DeviceID{{8}}},
			&protocol.Votes{Answer: true, List: []*votes.Vote{{Serial: 7, At: time.Unix(9, 0), Heads: a, Void: b}}},
			&protocol.Checked{Kept: a, Confirmed: b}, &protocol.Met{Last: [2]protocol.Meeting{{Run: 4, Age: time.Minute}, {Run: 5, Age: time.Hour}}}},
	} {
		for _, m := range messages {
			if _, got, err := protocol.Decode(encode(number, m)); err != nil || !reflect.DeepEqual(got, m) {
				t.Errorf("%+v came back as %+v: %v", m, got, err)
			}
		}
	}
}
