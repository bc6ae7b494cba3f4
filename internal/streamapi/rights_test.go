package streamapi

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

func TestNoForkOrListReachesPastATokensPrefix(t *testing.T) {
	inRig(t, func(r *rig) {
		for _, path := range []string{"mine/a", "mine/b", "miner", "theirs"} {
			r.want(201, "PUT", path, path)
		}
		r.want(201, "PUT", "mine/given", "", headerForkedFrom, Prefix+"theirs")
		r.grant = auth.Security{Token: "t", Tokens: "name=n allow=stream-read:mine/*,stream-write token=t"}.Gate().Admit("t")
		for _, source := range []string{"theirs", "miner", "missing"} {
			r.want(403, "PUT", "mine/of-"+source, "", headerForkedFrom, Prefix+source)
			r.want(403, "PUT", "mine/given", "", headerForkedFrom, Prefix+source)
		}
		r.want(400, "PUT", "mine/c", "", headerForkedFrom, Prefix+"mine/%2E%2E/theirs")
		r.want(201, "PUT", "mine/c", "", headerForkedFrom, Prefix+"mine/a")
		for _, query := range []string{"", "?prefix=mine", "?prefix=t", "?after=mine/"} {
			r.want(403, "GET", ListPath+query, "")
		}
		for _, query := range []string{"", "&limit=1", "&after=mine/z", "&after=a"} {
			if list := r.want(200, "GET", ListPath+"?prefix=mine/"+query, "").text(); strings.Contains(list, "miner") || strings.Contains(list, "theirs") {
				t.Errorf("%s lists %s", query, list)
			}
		}
	})
}
