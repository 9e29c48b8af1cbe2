package admin_test

import (
	"errors"

	"korvel.example/korvel/internal/engine"
)

func testDecisionRevokesAndRemovesTheSelection(p consolePage) {
	laptop, accomplice := p.enrolUser("victim"), p.enrolUser("oscar")
	phone, implant := p.startDevice(laptop.LinkSibling, "victim", "phone"), p.startDevice(laptop.LinkSibling, "victim", "implant")
	group, err := laptop.CreateGroupWith(p.ctx, p.enrolUser("kept").User(), "oscar")
	requireNoError(p.TB, errors.Join(err, accomplice.SyncGroup(p.ctx, group)))
	p.requireSuccess(phone.Revoke(p.ctx, laptop.ID()))

	p.openUser("victim")
	p.WaitForText("#revocations", "A review is open. Active devices that this one approved: 2. Members that it added: 2.")
	p.ClickElement("#revocations a")
	p.WaitForText("#access", "reported the theft")
	p.waitUntilHidden("#access input[aria-label='Revoke phone']")
	p.ClickElement("#access input[aria-label='Revoke implant']")
	p.ClickElement("#access input[aria-label='Remove oscar']")
	p.saveScreenshot("review")
	p.ClickElement("#decide")
	p.WaitForText("#confirmation-warning", "These keep their access: phone "+abbreviateID(phone)+", kept")
	p.saveScreenshot("decision")
	p.ClickElement("#confirm")
	p.WaitForText("#access", "The review is closed")
	p.WaitForText("#audit", "review decided")
	p.WaitUntil(`!document.querySelector("#revocations").textContent.includes("A review is open")`)
	_, implantErr := implant.ListDevices(p.ctx)
	_, err = accomplice.UpdateLeaf(p.ctx, group)
	if !errors.Is(implantErr, engine.ErrRevoked) || !errors.Is(err, engine.ErrNotMember) {
		p.Fatalf("the device got %v and the user %v, expected ErrRevoked and ErrNotMember", implantErr, err)
	}
}
