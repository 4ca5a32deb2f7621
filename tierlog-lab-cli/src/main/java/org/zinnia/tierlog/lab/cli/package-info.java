/** The commands of the lab, which the production package omits. */
package org.zinnia.tierlog.lab.cli;
