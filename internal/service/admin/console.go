package admin

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/admin/devicelist"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	maxConsoleRequestBytes = 16 << 10
	// listReadTimeout is within the server's write timeout, which starts at the same time.
	listReadTimeout = 50 * time.Second
	// Trusted Types make the browser refuse any string that a script would parse as HTML.
	contentSecurityPolicy = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed static
var staticFiles embed.FS

// console keeps no session. The page holds the ID token and sends it in a header, so there is no
// cookie that a cross-site request could use.
type console struct{ server *Server }

// NewConsole returns the web console, for the root path of an HTTP server. It exposes each Admin
// method as POST /api/METHOD with JSON bodies.
func NewConsole(server *Server) http.Handler {
	c := console{server}
	files, _ := fs.Sub(staticFiles, "static") // Fails only for an invalid path.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("POST /api/BeginSignIn", jsonHandler(c.beginSignIn))
	mux.Handle("POST /api/FinishSignIn", jsonHandler(c.finishSignIn))
	mux.Handle("POST /api/ParseList", c.allowLargeBody(parseList))
	for _, method := range korvelgrpc.Admin_ServiceDesc.Methods {
		var handler http.Handler = c.adaptMethod(method)
		if method.MethodName == "StartRevocationJob" || method.MethodName == "ApproveRecoveries" || method.MethodName == "ResolveDevices" {
			handler = c.allowLargeBody(c.adaptMethod(method))
		}
		mux.Handle("POST /api/"+method.MethodName, handler)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func (c console) adaptMethod(method grpc.MethodDesc) jsonHandler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		decode := func(request any) error { return wrapDecodingError(protojson.Unmarshal(body, request.(proto.Message))) }
		response, err := method.Handler(c.server, ctx, decode, nil)
		if err != nil {
			return nil, err
		}
		return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(response.(proto.Message))
	}
}

// signInExchange is the body of the two sign-in calls and their replies.
type signInExchange struct {
	Authorization signin.Authorization `json:"authorization"`
	// Organization selects the provider in a request. The default is the first provider.
	Organization string `json:"organization,omitempty"`
	// URL is the console's address in a request, and the provider's in a reply.
	URL     string `json:"url,omitempty"`
	IDToken string `json:"idToken,omitempty"`
	User    string `json:"user,omitempty"`
	// Erasure, in a request, makes the token valid for the erasure of that device.
	Erasure *struct {
		User            string `json:"user"`
		DeviceKey       []byte `json:"deviceKey"`
		RevocationCount uint64 `json:"revocationCount,string"`
		Salt            []byte `json:"salt"`
	} `json:"erasure,omitempty"`
}

func (c console) beginSignIn(_ context.Context, body []byte) ([]byte, error) {
	var request signInExchange
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, wrapDecodingError(err)
	}
	authorization := signin.NewAuthorization(request.URL, korvelv1.DirectNoncePrefix+rand.Text())
	if erasure := request.Erasure; erasure != nil {
		authorization.Nonce = (&korvelv1.RequestErasureRequest{
			User: erasure.User, DeviceKey: erasure.DeviceKey, SignIn: &korvelv1.SignIn{RevocationCount: erasure.RevocationCount, Salt: erasure.Salt},
		}).ComputeAdministratorNonce()
	}
	providerURL, err := c.server.config.SignIn.SelectByOrganization(request.Organization).BuildAuthorizationURL(authorization)
	if err != nil {
		return nil, convertSignInError(err)
	}
	return json.Marshal(signInExchange{Authorization: authorization, URL: providerURL})
}

func (c console) finishSignIn(ctx context.Context, body []byte) ([]byte, error) {
	var request signInExchange
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, wrapDecodingError(err)
	}
	redirect, err := url.Parse(request.URL)
	if err != nil {
		return nil, wrapDecodingError(err)
	}
	verifier := c.server.config.SignIn.SelectByOrganization(request.Organization)
	token, err := verifier.RedeemCode(ctx, request.Authorization, redirect.Query())
	if err != nil {
		return nil, convertSignInError(err)
	}
	identity, err := verifier.VerifyAdministrator(ctx, token)
	if err != nil {
		return nil, convertSignInError(err)
	}
	if identity.Nonce != request.Authorization.Nonce {
		return nil, status.Error(codes.Unauthenticated, "claim nonce does not match the authorization request")
	}
	return json.Marshal(signInExchange{IDToken: token, User: identity.User})
}

func wrapDecodingError(err error) error {
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "request body: %v", err)
	}
	return nil
}

// jsonHandler maps a JSON request body to a JSON reply or a gRPC status error.
type jsonHandler func(ctx context.Context, body []byte) ([]byte, error)

var httpStatuses = map[codes.Code]int{
	codes.InvalidArgument:  http.StatusBadRequest,
	codes.Unauthenticated:  http.StatusUnauthorized,
	codes.PermissionDenied: http.StatusForbidden,
	codes.NotFound:         http.StatusNotFound,
	codes.Unavailable:      http.StatusServiceUnavailable,
}

// allowLargeBody reads the body of a list only once the administrator is authenticated.
func (c console) allowLargeBody(handle jsonHandler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := c.server.admitCall(buildCallContext(r), &korvelv1.ListRevocationJobsRequest{}); err != nil {
			writeReply(w, nil, err)
			return
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(listReadTimeout)) // Otherwise the server's timeout applies.
		handle.serveWithLimit(w, r, korvelv1.MaxFrameBytes)
	})
}

// parseList gives the page the command's parser. The reply has the rows, or else the error for the administrator.
func parseList(_ context.Context, body []byte) ([]byte, error) {
	var request struct {
		Content []byte `json:"content"`
		Column  string `json:"column"`
	}
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, wrapDecodingError(err)
	}
	list, err := devicelist.Parse(request.Content, request.Column)
	if err != nil {
		return json.Marshal(map[string]string{"error": err.Error()})
	}
	return json.Marshal(list)
}

func buildCallContext(r *http.Request) context.Context {
	ctx := preferUserIDs(r.Context()) // The page marks a former holder.
	return metadata.NewIncomingContext(ctx, metadata.MD{"authorization": r.Header.Values("Authorization")})
}

func (handle jsonHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	handle.serveWithLimit(w, r, maxConsoleRequestBytes)
}

func (handle jsonHandler) serveWithLimit(w http.ResponseWriter, r *http.Request, maxBodyBytes int64) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if err = wrapDecodingError(err); err == nil {
		body, err = handle(buildCallContext(r), body)
	}
	writeReply(w, body, err)
}

func writeReply(w http.ResponseWriter, body []byte, err error) {
	if err != nil {
		httpStatus, found := httpStatuses[status.Code(err)]
		if !found {
			httpStatus = http.StatusInternalServerError
		}
		http.Error(w, status.Convert(err).Message(), httpStatus)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(body) // Fails only if the client has disconnected.
}
