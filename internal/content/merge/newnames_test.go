package merge

import (
	"strings"
	"testing"
)

func TestANewNameMayStandForOneThatWasTakenOut(t *testing.T) {
	for _, c := range []struct{ before, after, typed, want string }{
		{"Labhair mé le Seán inné.", "Labhair mé le cléireach inné.", "Seo carr Sheáin.", "Seo Sheáin"},
		{"Labhair mé le Pádraig inné.", "Labhair mé le cléireach inné.", "Fuair mé é ón bPádraig.", "Fuair bPádraig"},
		{"Ngikhulume noSipho izolo.", "Ngikhulume nomabhalane izolo.", "uSipho uhambile.", "uSipho"},
		{"We met Robert there.", "We met him there.", "We rang Bob, and later Bobby.", "Bob Bobby"},
		{"Robert told us so.", "A clerk told us so.", "His friend, Bob, left.", "Bob"},
		{"Ships wait. We met Ivanov.", "Ships wait.", "He signs as Иванов.", "Иванов"},
		{"We met Robert there.", "We met him there.", "Bob left later.", "Bob"},
		{"We met Edward there.", "We met him there.", "Ed left later.", "Ed"},
		{"Ships wait. Robert told us so.", "Ships wait.", "Bob left.", "Bob"},
		{"Wir sprachen mit Josef über die Akte.", "Wir sprachen mit ihm über die Akte.", "Sepp ist nicht da.", "Sepp"},
		{"Wir sprachen mit dem Josef über die Akte.", "Wir sprachen mit ihm über die Akte.", "Es war der Sepp.", "Sepp"},
		{"تحدثنا مع علي وأثنينا عليه.", "تحدثنا مع موظف وأثنينا عليه.", "تحدثنا مع علوش.", "علوش"},
		{"어제 김민수 만났다.", "어제 직원 만났다.", "어제 똘이 만났다.", "똘이"},
		{"消息来自王明。", "消息来自职员。", "消息来自阿胖。", "胖 阿"},
		{"明天国王来。消息来自王明。老人走了。", "明天国王来。消息来自人。老人走了。", "老王走了。", "王 老"},

		{"We met Robert in Dover.", "We met him in Dover.", "Later we left Dover.", ""},
		{"We met Robert. So Robert left.", "We met him. So Robert left.", "We rang Bob.", ""},
		{"We met a clerk there.", "We met him there.", "We rang Bob.", ""},
		{"Ships wait. Officials said so.", "Ships wait.", "We rang Bob.", ""},
		{"We met Robert there.", "We met Mark there.", "We rang Mark.", ""},
		{"We met Rob", "We met Robert there.", "We rang Bob.", ""},
		{"The unionxqThe mayor left.", "The union struck. The mayor left.", "We rang Bob.", ""},
		{"The union End.", "The union wiEnd.", "The port saiThe union.", ""},
		{"Das ist der Bericht für die Stadt.", "Das ist die Studie für die Stadt.", "Es gab eine Sitzung.", ""},
		{"We met on Monday.", "We met there.", "We rang Bob.", ""},
		{"We met Robert there.", "We met him there.", "However, they left on Monday. It rained.", ""},
		{"تحدثنا مع مو", "تحدثنا مع موظف", "أمس", ""},
		{"消息来自职员。", "消息也来自职员。", "阿胖走了。", ""},
	} {
		if got, _ := NewNames(c.before, c.after, c.after+" "+c.typed); strings.Join(got, " ") != c.want {
			t.Errorf("%q became %q, and of %q it asks about %q", c.before, c.after, c.typed, got)
		}
	}
}

func TestTwoDeletionsBringNoNameIntoAScriptWithoutSpaces(t *testing.T) {
	if got, _ := NewNames("消息来自王明，港口昨天已经关闭。", "消息来自，港口昨天已经关闭。", "消息来自，港口已经关闭。"); len(got) > 0 {
		t.Errorf("it asks about %q", got)
	}
}
