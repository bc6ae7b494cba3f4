package gateway_test

import (
	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/internal/gateway"
)

func init() { gateway.Bookings = api.Endpoints }
