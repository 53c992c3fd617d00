package ringkv

import (
	"github.com/helmsgate/ringkv/internal/transport"
	"github.com/helmsgate/ringkv/internal/view"
	"github.com/helmsgate/ringkv/internal/viewhook"
)

func init() {
	viewhook.GetLoop = func(client any) *transport.Loop { return client.(*Client).loop }
	viewhook.GetCore = func(opened any) *view.View { return opened.(*View).core }
}
