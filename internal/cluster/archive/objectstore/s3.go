package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

// S3Config is all that the client uses. It reads no environment variable, file, proxy setting or metadata service,
// and follows no redirect, so it connects only to Endpoint.
type S3Config struct {
	// Endpoint is a URL, such as https://s3.example.com. Requests have the bucket in their path.
	Endpoint string
	// Region is us-east-1 if empty. It enters only the signature.
	Region string
	Bucket string
	// Prefix, if set, is the key under which all objects are stored.
	Prefix                       string
	AccessKeyID, SecretAccessKey string
	// RootCAs is nil for the system's.
	RootCAs *x509.CertPool
	// DialContext is nil for the operating system's network.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// S3 is a Backend for an S3-compatible bucket.
type S3 struct {
	client         *s3.Client
	transport      *http.Transport
	bucket, prefix string
}

// NewS3 validates config, and does no I/O.
func NewS3(config S3Config) (*S3, error) {
	endpoint, err := url.Parse(config.Endpoint)
	switch {
	case err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Hostname() == "" || endpoint.User != nil:
		return nil, errors.New("archive: the endpoint must be an http or https URL with a host and without credentials")
	case validateKey(config.Bucket) != nil || strings.Contains(config.Bucket, "/"):
		return nil, fmt.Errorf("archive: %q is not the name of a bucket", config.Bucket)
	case config.AccessKeyID == "" || config.SecretAccessKey == "":
		return nil, errors.New("archive: the access key ID and the secret access key are required")
	}
	backend := &S3{bucket: config.Bucket}
	if prefix := strings.Trim(config.Prefix, "/"); prefix != "" {
		if err := validateKey(prefix); err != nil {
			return nil, fmt.Errorf("invalid prefix: %w", err)
		}
		backend.prefix = prefix + "/"
	}
	// A TLSClientConfig disables HTTP/2. In HTTP/1.1, the timeout of a request closes its connection.
	backend.transport = &http.Transport{
		DialContext: config.DialContext, TLSClientConfig: &tls.Config{RootCAs: config.RootCAs},
		TLSHandshakeTimeout: 10 * time.Second, IdleConnTimeout: 15 * time.Second, MaxIdleConnsPerHost: 256,
	}
	credentials := aws.Credentials{AccessKeyID: config.AccessKeyID, SecretAccessKey: config.SecretAccessKey}
	backend.client = s3.New(s3.Options{
		BaseEndpoint: &config.Endpoint, UsePathStyle: true, Region: cmp.Or(config.Region, "us-east-1"),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		Retryer:     aws.NopRetryer{},
		HTTPClient: &http.Client{
			Transport:     backend.transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		// Not every compatible server knows the newer checksums. Content-MD5 protects uploads, and the cipher downloads.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	return backend, nil
}

// CloseIdleConnections leaves the backend usable.
func (b *S3) CloseIdleConnections() { b.transport.CloseIdleConnections() }

// PutIfAbsent implements Backend.
func (b *S3) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	digest := md5.Sum(data)
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.bucket, Key: aws.String(b.prefix + key), Body: bytes.NewReader(data), IfNoneMatch: aws.String("*"),
		ContentMD5: aws.String(base64.StdEncoding.EncodeToString(digest[:])),
	})
	return b.handleError(err)
}

// Get implements Backend.
func (b *S3) Get(ctx context.Context, key string) ([]byte, error) {
	return b.getObject(ctx, key, nil)
}

// GetRange implements Backend.
func (b *S3) GetRange(ctx context.Context, key string, offset, length int) ([]byte, error) {
	data, err := b.getObject(ctx, key, aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)))
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError && apiError.ErrorCode() == "InvalidRange" {
		return nil, nil
	}
	return data, err
}

func (b *S3) getObject(ctx context.Context, key string, byteRange *string) ([]byte, error) {
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.bucket, Key: aws.String(b.prefix + key), Range: byteRange})
	if err != nil {
		return nil, b.handleError(err)
	}
	defer output.Body.Close()
	data, err := io.ReadAll(io.LimitReader(output.Body, maxStoredBytes+1))
	return data, b.handleError(err)
}

// Delete implements Backend.
func (b *S3) Delete(ctx context.Context, key string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.bucket, Key: aws.String(b.prefix + key)})
	return b.handleError(err)
}

// List implements Backend.
func (b *S3) List(ctx context.Context, prefix, after string, limit int) (keys []string, _ error) {
	input := &s3.ListObjectsV2Input{Bucket: &b.bucket, Prefix: aws.String(b.prefix + prefix), MaxKeys: aws.Int32(int32(limit))}
	if after >= prefix && !strings.HasPrefix(after, prefix) {
		return nil, nil
	} else if after > prefix { // Some servers refuse a StartAfter outside Prefix.
		input.StartAfter = aws.String(b.prefix + after)
	}
	// A server may return a short page before the last one.
	for pages := s3.NewListObjectsV2Paginator(b.client, input); pages.HasMorePages() && len(keys) < limit; {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, b.handleError(err)
		}
		for _, object := range page.Contents {
			keys = append(keys, strings.TrimPrefix(aws.ToString(object.Key), b.prefix))
		}
	}
	return keys[:min(limit, len(keys))], nil
}

// handleError maps the server's error codes. After a timeout it closes the idle connections, because whatever has
// silenced one connection, such as a lost NAT entry, has probably silenced them too.
func (b *S3) handleError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		b.CloseIdleConnections()
	}
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	if !isAPIError {
		return err
	}
	switch apiError.ErrorCode() {
	case "NoSuchKey":
		return ErrNotFound
	case "PreconditionFailed":
		return ErrExists
	case "QuotaExceeded", "InsufficientStorage", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded":
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
