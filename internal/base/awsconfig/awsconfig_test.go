package awsconfig

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// Bugs BK1 and BK2.
func TestAKeyThatIsRenewedInTheSharedFileIsTakenUp(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": file, "AWS_CONFIG_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "",
	} {
		t.Setenv(name, value)
	}
	write := func(content string) {
		if err := os.WriteFile(file, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	withKey := func(key string) string {
		return "[default]\naws_access_key_id = " + key + "\naws_secret_access_key = secret\n"
	}
	synctest.Test(t, func(t *testing.T) {
		write(withKey("first"))
		cfg, err := Load(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct{ file, want string }{
			{withKey("first"), "first"},
			{withKey("second"), "second"},
			{"", "second"}, // it is being rewritten
			{"[default]\naws_access_key_id = third\n", "second"},
			{withKey("third"), "third"},
		} {
			write(step.file)
			time.Sleep(lookEvery)
			if got, err := cfg.Credentials.Retrieve(t.Context()); err != nil || got.AccessKeyID != step.want {
				t.Errorf("with the file %q, the key is %q: %v", step.file, got.AccessKeyID, err)
			}
		}
	})
}
