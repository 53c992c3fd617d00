package statuspage

import "fmt"

// These serve the tests that start a cluster, whose nodes import this package.
var NewStatus, OpenPage = newStatus, openPage

func (b browser) EvaluateText(expression string) string { return b.evaluateText(expression) }
func (b browser) WaitForCondition(expression string)    { b.waitForCondition(expression) }
func (b browser) WaitForFirstLine(prefix string)        { b.waitForFirstLine(prefix) }
func (b browser) SaveScreenshot(name string)            { b.saveScreenshot(name) }

func (b browser) WaitForText(elementID, text string) {
	b.waitForCondition(fmt.Sprintf("!!document.getElementById(%q)?.innerText.includes(%q)", elementID, text))
}
