package daemon

import (
	"testing"
	"testing/fstest"
)

func TestALimitIsFoundWhereverItIsSet(t *testing.T) {
	for name, files := range map[string]map[string]string{
		"in a container":              {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/pids.max": "512\n"},
		"in a container of version 1": {"proc/self/cgroup": "9:cpu:/\n8:pids:/docker/a1\n", "sys/fs/cgroup/pids/pids.max": "512\n"},
		"on a service's slice": {
			"proc/self/cgroup":               "0::/a.slice/mayfly.service\n",
			"sys/fs/cgroup/a.slice/pids.max": "512\n", "sys/fs/cgroup/a.slice/mayfly.service/pids.max": "max\n",
		},
	} {
		root := fstest.MapFS{}
		for path, text := range files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := cgroupLimit(root, "pids", "pids.max"); got != 512 {
			t.Errorf("%s: %d", name, got)
		}
	}
}
