package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestWithNoHostInReachAWriterFindsAnotherAmongManyReaders(t *testing.T) {
	w, n := newNewsroom(t, 3)
	for i := range 24 {
		w.must(n.grant(n.owner, w.person(fmt.Sprint("reader", i)), n.root, authority.Read))
	}
	n.converge(5 * time.Second)
	w.net.split(n.hosts...)
	w.run(6 * time.Second)
	for _, author := range []*peer{n.ada, n.ben, n.cam} {
		w.within(time.Second, "the write is saved", n.write(author, n.root, author.name).isSaved)
	}
}
