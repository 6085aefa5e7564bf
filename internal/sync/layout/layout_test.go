package layout

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// A tag that is added or dropped anywhere but at the end moves one of these.
func TestTagsKeepTheirNumbers(t *testing.T) {
	for tag, want := range map[Tag]uint8{TagRecord: 1, TagItem: 2, TagBareItem: 17, TagEnacted: 22, TagRecordCopy: 34, TagRevocationCame: 43, TagRemade: 52} {
		if uint8(tag) != want {
			t.Errorf("tag %d has become %d", want, tag)
		}
	}
}

func TestAnItemsMetaPartKeepsItsBytesAndIsReadBack(t *testing.T) {
	it := new(item.Item)
	it.Space, it.Scope, it.ID, it.Author, it.Epoch, it.Resource = [32]byte{1}, [32]byte{2}, [32]byte{3}, [32]byte{4}, [32]byte{5}, [32]byte{6}
	it.Kind, it.Rank, it.Grants, it.Parents, it.Needs = item.Version, 7, []authority.RecordID{{8}}, []item.ID{{9}, {10}}, []item.ID{{11}}
	st := Stored{Item: it, Ref: 12, RawSize: 13, Size: 14}
	b := st.Meta()
	if got := fmt.Sprintf("%x", sha256.Sum256(b)); got != "69aa74b8d70ef461e975676f635ccf48fc9afcebdb24e94c41400aa7d90bca6b" {
		t.Errorf("the bytes have changed, so old homes would not open: %s", got)
	}
	r := flat.NewReader(b)
	if tag := Tag(r.Uint8()); tag != TagItem {
		t.Errorf("its tag is %d", tag)
	}
	if got := ReadStored(&r, r.Key(), st.Ref); !reflect.DeepEqual(got, st) {
		t.Errorf("%+v was read back as %+v", it, got.Item)
	}
	if st.Holding = Bare; Tag(st.Meta()[0]) != TagBareItem {
		t.Error("an item without its blobs is stored as one with them")
	}
}
