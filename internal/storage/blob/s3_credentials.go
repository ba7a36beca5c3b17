package blob

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// roleTimeout bounds one request for a role's keys, for which every request to the store waits.
	roleTimeout = 3 * time.Second
	// roleRetryInterval separates two attempts to renew keys that still work.
	roleRetryInterval = 30 * time.Second
)

// credentialsFor returns the source of keys that a store's URL asks for.
//
// credentials=iam spares the operator long-lived keys. It is off by default, because finding a role may contact the instance metadata
// address, which outside a cloud can be anybody's. Turn it on where nodes have a role. See journal/cluster/iam-roles.md.
func credentialsFor(options url.Values, region string) (*credentials.Credentials, error) {
	switch source := options.Get("credentials"); {
	case source == "iam":
		role := &credentials.IAM{Endpoint: options.Get("iam_endpoint"), Region: region, Client: &http.Client{Timeout: roleTimeout}}
		return credentials.New(&roleKeys{IAM: role}), nil
	case source != "":
		return nil, fmt.Errorf("the object store's URL may have credentials=iam, not %q", source)
	case options.Has("iam_endpoint"):
		return nil, errors.New("the object store's URL has iam_endpoint without credentials=iam")
	}
	return credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}), nil
}

// roleKeys keeps using a role's keys while they cannot be renewed. The library renews them with a fifth of their life left, and would
// fail every request from then on. In an outage of its own, AWS serves and accepts keys that are overdue, so the store's
// verdict ends their use, and their stated expiry does not. Its Credentials serialise the calls.
type roleKeys struct {
	*credentials.IAM
	last credentials.Value
}

// RetrieveWithCredContext implements credentials.Provider.
func (r *roleKeys) RetrieveWithCredContext(c *credentials.CredContext) (credentials.Value, error) {
	refused := !r.IsExpired() // Only the store's refusal asks for keys before their renewal is due.
	keys, err := r.IAM.RetrieveWithCredContext(c)
	if err == nil {
		r.last = keys
	}
	left := time.Until(r.last.Expiration)
	switch {
	case err != nil && (r.last.AccessKeyID == "" || refused && left <= 0):
		return keys, fmt.Errorf("getting the IAM role's keys: %v", err)
	case left <= 0:
		r.SetExpiration(time.Now().Add(roleRetryInterval), 0)
	case err != nil:
		r.SetExpiration(time.Now().Add(min(left, roleRetryInterval)), 0)
	}
	return r.last, nil
}
