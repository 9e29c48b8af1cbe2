package engine

import (
	"context"

	"korvel.example/korvel/internal/engine/account"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// UploadShortLivedLastResort uploads a last-resort KeyPackage with mls.DefaultLifetime, as release 0.1.0 does.
func (d *Device) UploadShortLivedLastResort(ctx context.Context) error {
	return d.account.UseGeneration(ctx, virtualclient.OperationKeyPackage, func(generation account.Generation) error {
		batch, err := d.keyring.CreateKeyPackages(generation.Generation, virtualclient.KeyPackageOptions{LastResort: true})
		if err != nil {
			return err
		}
		body := &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: account.BuildUploadRequest(batch)}
		_, err = d.session.CallWithPriority(ctx, &korvelv1.Request{Body: body})
		return err
	})
}
