package browsertest

import "fmt"

// aimScript returns the center of the element at a selector. If the layout changes before the mouse button is pressed,
// the press sets isPressOnTarget to false and the page gets no event of that click.
const aimScript = `(selector => {
	const element = document.querySelector(selector);
	window.isPressOnTarget = false;
	window.aimController = new AbortController();
	const filterEvent = (event) => {
		if (event.type === "mousedown") isPressOnTarget = Boolean(document.querySelector(selector)?.contains(event.target));
		if (isPressOnTarget) return aimController.abort();
		event.preventDefault();
		event.stopImmediatePropagation();
	};
	for (const type of ["mousedown", "mouseup", "click"]) {
		addEventListener(type, filterEvent, { capture: true, signal: aimController.signal });
	}
	element.scrollIntoView({ block: "center" });
	const box = element.getClientRects()[0];
	return [box.x + box.width / 2, box.y + box.height / 2].map(Math.round).join(" ");
})(%q)`

// PressElement waits for the element at selector, and presses the mouse button on it.
func (p Page) PressElement(selector string) (releaseButton func()) {
	p.Helper()
	for {
		p.WaitForText(selector, "")
		var x, y int
		_, err := fmt.Sscan(p.EvaluateScript(fmt.Sprintf(aimScript, selector)), &x, &y)
		requireNoError(p.TB, err)
		requireNoError(p.TB, p.driver.setMouse(x, y, true))
		releaseButton = func() { requireNoError(p.TB, p.driver.setMouse(x, y, false)) }
		if p.EvaluateScript("isPressOnTarget") == "true" {
			return releaseButton
		}
		releaseButton()
		p.EvaluateScript("aimController.abort()")
		if p.ctx.Err() != nil {
			p.Fatalf("timeout: another element covers the center of %s", selector)
		}
	}
}

// ClickElement waits for the element at selector, and clicks it with the mouse.
func (p Page) ClickElement(selector string) {
	p.Helper()
	releaseButton := p.PressElement(selector)
	releaseButton()
}
