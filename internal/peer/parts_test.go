package peer

import (
	"reflect"
	"testing"
)

// A need that wireParts forgets would otherwise show only when it is first used.
func TestEveryPartIsGivenAllThatItNeeds(t *testing.T) {
	dir := t.TempDir()
	mustDo(t)(Init(dir, InitOptions{NoSync: true}))
	p, err := Start(t.Context(), Config{Home: dir, Listen: Off})
	mustDo(t)(nil, err)
	mustDo(t)(nil, p.Close()) // so that nothing changes while it is read
	for _, part := range reflect.ValueOf(p.parts).Fields() {
		if part.Type().Elem().Kind() != reflect.Struct {
			continue
		}
		for need, value := range part.Elem().Fields() {
			if !need.IsExported() || need.Type.PkgPath() == "sync/atomic" {
				continue
			}
			switch value.Kind() {
			case reflect.Pointer, reflect.Func, reflect.Chan, reflect.Interface, reflect.Struct:
				if value.IsZero() {
					t.Errorf("%v has no %s", part.Type(), need.Name)
				}
			default: // zero may be meant
			}
		}
	}
}
