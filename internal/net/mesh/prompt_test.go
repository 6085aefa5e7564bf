package mesh

import (
	"fmt"
	"testing"
)

func TestANoticeIsPromptOnlyIfItsDeviceWasThere(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, quick)
	sender, receiver := w.device(newDevice()), w.device(newDevice())
	prompt := func(payload string) (was bool) {
		receiver.await(payload)
		receiver.record(func() { was = receiver.notices[len(receiver.notices)-1].Prompt })
		return was
	}
	receiver.ready().stop()
	notify(t, sender, receiver.Card(), "while away")
	sender.awaitSent()
	if receiver.start().ready(); prompt("while away") {
		t.Error("a notice that waited in the mailbox is prompt")
	}
	sent := 0
	eventually(t, "a notice is prompt", func() bool {
		sent++
		notify(t, sender, receiver.Card(), fmt.Sprint(sent))
		return prompt(fmt.Sprint(sent))
	})
}
