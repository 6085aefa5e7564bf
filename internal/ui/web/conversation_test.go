package web

import (
	"slices"
	"testing"

	"harborline/client"
)

func TestAConversationShowsNoEarlierTextInPlaceOfOneThatCannotBeRead(t *testing.T) {
	first := client.Version{Version: "first", Author: "ana", Path: "tip.txt"}
	reply := client.Version{Version: "reply", Author: "ben", Path: "tip.txt"}
	unread := func(author string) client.Version {
		return client.Version{Version: "unread", Author: author, Locked: true}
	}
	for name, c := range map[string]struct {
		log  []client.Version
		want []string
	}{
		"her own latest":           {[]client.Version{unread("ana"), first}, []string{"unread"}},
		"his, perhaps a deletion":  {[]client.Version{unread("ben"), first}, []string{"unread"}},
		"the end of an older turn": {[]client.Version{reply, unread("ana"), first}, []string{"unread", "reply"}},
		"the start of a turn":      {[]client.Version{reply, unread("ben"), first}, []string{"first", "reply"}},
		"the first of all":         {[]client.Version{first, unread("ana")}, []string{"first"}},
	} {
		var got []string
		for _, turn := range turns(client.Document{}, c.log) {
			got = append(got, turn.Version)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it shows %q, not %q", name, got, c.want)
		}
	}
}
