/** Turns bench results into a page with plots. */
package org.zinnia.tierlog.lab.report;
