package transport_test

import (
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/device/transport/grpctransport"
)

func init() { transport.OpenGRPCStream = grpctransport.OpenStream }
